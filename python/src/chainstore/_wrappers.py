"""Keeps fsspec's caches and mappers from hiding a failure of the filesystem, or from accepting a write.

Their generic methods catch every exception, and fsspec selects their classes before it imports this package. So those methods
are replaced, and still run unchanged for any other filesystem (journal/python-errors.md).
"""

import functools
from collections.abc import Callable
from typing import Any, NoReturn

from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.mapping import FSMap

# A replacement gets the original method, and then the arguments of the call.
Method = Callable[..., Any]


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


def call_target(original: Method, cache: Any, *arguments: Any, **options: Any) -> Any:
    return getattr(cache.fs, original.__name__)(*arguments, **options)


def patch_wrappers(filesystem_type: type) -> None:
    """Replace the methods for each wrapper that has an instance of filesystem_type below it."""

    def has_target(wrapper: Any) -> bool:
        while isinstance(wrapper, (CachingFileSystem, DirFileSystem, FSMap)):
            wrapper = wrapper.fs
        return isinstance(wrapper, filesystem_type)

    def patch_method(wrapper_type: type, name: str, replacement: Method) -> None:
        original = getattr(wrapper_type, name)

        @functools.wraps(original)
        def dispatch_call(wrapper: Any, *arguments: Any, **options: Any) -> Any:
            return replacement(original, wrapper, *arguments, **options) if has_target(wrapper) else original(wrapper, *arguments, **options)

        setattr(wrapper_type, name, dispatch_call)

    for name in "exists", "isfile", "isdir", "info", "get":
        patch_method(CachingFileSystem, name, call_target)
    for cache_type in WholeFileCacheFileSystem, SimpleCacheFileSystem:
        patch_method(cache_type, "_open", open_cached_file)
    patch_method(WholeFileCacheFileSystem, "open_many", open_cached_files)
    patch_method(WholeFileCacheFileSystem, "cat", cat_cached_objects)
    patch_method(FSMap, "getitems", get_items)
    for name in "clear", "__delitem__":
        patch_method(FSMap, name, refuse_write)
