"""Keeps fsspec's caches and mappers from hiding a failure of the filesystem, accepting a write, or mixing clusters.

Their generic methods catch every exception, and fsspec selects their classes before it imports this package. So those methods
are replaced, and still run unchanged for any other filesystem (journal/python-errors.md).
"""

import functools
import os
from collections.abc import Callable
from typing import Any, NoReturn

from fsspec.implementations.cache_metadata import CacheMetadata
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.mapping import FSMap
from fsspec.utils import stringify_path

# A replacement gets the original method, and then the arguments of the call.
Method = Callable[..., Any]


class EnvironmentValues:
    """A class attribute with the current values of the variables that configure a filesystem."""

    def __get__(self, *_: object) -> list[str | None]:
        return [os.environ.get(name) for name in ("CHAINSTORE_URL", "CHAINSTORE_CA_FILE", "CHAINSTORE_TOKEN_FILE")]


def refuse_write(*_: Any, **__: Any) -> NoReturn:
    raise NotImplementedError("the chainstore filesystem is read-only; store objects with 'chainstore put', and open zarr with mode='r'")


def omit_missing_keys(results: dict[str, Any], missing_types: tuple[type[Exception], ...]) -> dict[str, bytes]:
    """Drop the results that are errors of missing_types, and raise any other error, which fsspec would omit too."""
    for result in results.values():
        if isinstance(result, BaseException) and not isinstance(result, missing_types):
            raise result
    return {key: result for key, result in results.items() if not isinstance(result, missing_types)}


def get_items(original: Method, mapper: Any, keys: list[str], on_error: str = "raise") -> Any:
    if on_error != "omit":
        return original(mapper, keys, on_error)
    return omit_missing_keys(original(mapper, keys, "return"), (KeyError,))


def cat_cached_objects(original: Method, cache: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
    """The original fails for all names if one is absent, which a mapper reports as a KeyError."""
    try:
        return original(cache, path, recursive, "raise", **options)
    except (FileNotFoundError, IsADirectoryError):
        if on_error == "raise":
            raise
    return cache.fs.cat(path, recursive, on_error)


def open_cached_file(original: Method, cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    """The original writes to the cache's copy, and later returns those bytes as the object."""
    return original(cache, path, mode, **options) if mode == "rb" else refuse_write()


def open_cached_files(original: Method, cache: Any, open_files: Any, **options: Any) -> Any:
    return original(cache, open_files, **options) if set(open_files.mode) <= set("rbt") else refuse_write()


def query_target(original: Method, cache: Any, path: Any, **options: Any) -> Any:
    return getattr(cache.fs, original.__name__)(cache._strip_protocol(path), **options)


def get_from_target(original: Method, cache: Any, rpath: Any, *arguments: Any, **options: Any) -> Any:
    # The cache's _strip_protocol would drop a trailing slash, which selects the contents of a directory.
    def strip_protocol(path: Any) -> str:
        return str(stringify_path(path)).removeprefix(f"{cache.protocol}://")

    return cache.fs.get([strip_protocol(path) for path in rpath] if isinstance(rpath, list) else strip_protocol(rpath), *arguments, **options)


def call_in_cluster_directory(original: Method, cache: Any, *arguments: Any, **options: Any) -> Any:
    """fsspec's key is only the object's name, so each cluster gets a subdirectory of cache_storage."""
    subdirectory = find_target(cache).get_cache_key()
    if os.path.basename((directories := cache.storage)[-1]) != subdirectory:
        directories = [os.path.join(directory, subdirectory) for directory in directories]
        metadata = CacheMetadata(directories)
        metadata.load()
        cache._metadata, cache.storage = metadata, directories
        cache._mkcache()
    return original(cache, *arguments, **options)


def find_target(wrapper: Any) -> Any:
    while isinstance(wrapper, (CachingFileSystem, DirFileSystem, FSMap)):
        wrapper = wrapper.fs
    return wrapper


def patch_wrappers(filesystem_type: type) -> None:
    """Replace the methods for each wrapper that has an instance of filesystem_type below it."""

    def has_target(wrapper: Any) -> bool:
        return isinstance(find_target(wrapper), filesystem_type)

    def patch_method(wrapper_type: type, name: str, replacement: Method) -> None:
        original = getattr(wrapper_type, name)

        @functools.wraps(original)
        def dispatch_call(wrapper: Any, *arguments: Any, **options: Any) -> Any:
            return replacement(original, wrapper, *arguments, **options) if has_target(wrapper) else original(wrapper, *arguments, **options)

        setattr(wrapper_type, name, dispatch_call)

    # fsspec's instance cache would otherwise return the filesystem, or the wrapper, of an earlier CHAINSTORE_URL.
    cached_type: Any
    for cached_type in filesystem_type, CachingFileSystem, DirFileSystem:
        cached_type._chainstore_environment = EnvironmentValues()
        cached_type._extra_tokenize_attributes += ("_chainstore_environment",)
    for name in "exists", "isfile", "isdir", "info":
        patch_method(CachingFileSystem, name, query_target)
    patch_method(CachingFileSystem, "get", get_from_target)
    # Every read calls _check_file before it uses the directory.
    for name in "_check_file", "pop_from_cache", "clear_expired_cache":
        patch_method(CachingFileSystem, name, call_in_cluster_directory)
    for name in "_check_file", "clear_expired_cache":
        patch_method(SimpleCacheFileSystem, name, call_in_cluster_directory)
    for cache_type in WholeFileCacheFileSystem, SimpleCacheFileSystem:
        patch_method(cache_type, "_open", open_cached_file)
    patch_method(WholeFileCacheFileSystem, "open_many", open_cached_files)
    patch_method(WholeFileCacheFileSystem, "cat", cat_cached_objects)
    patch_method(FSMap, "getitems", get_items)
    for name in "clear", "__delitem__":
        patch_method(FSMap, name, refuse_write)
