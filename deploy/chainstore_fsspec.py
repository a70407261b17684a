"""An fsspec filesystem over chainstore's HTTP interface (docs/tools.md).

It takes plain object names, and reads the variables URL, CA_FILE and TOKEN_FILE.
"""

import contextlib
import glob
import os
import pathlib
import posixpath
import re
import shutil
import ssl
import urllib.parse
import uuid
from collections.abc import Iterator
from http import HTTPStatus
from typing import Any

import aiohttp
import yarl
from fsspec.asyn import AbstractAsyncStreamedFile, AsyncFileSystem, sync_wrapper
from fsspec.implementations.http import HTTPFileSystem
from fsspec.implementations.local import make_path_posix, trailing_sep
from fsspec.mapping import FSMap
from fsspec.spec import AbstractBufferedFile
from fsspec.utils import check_contained, other_paths

# aiohttp's default limits a whole request to 300 s, even while it makes progress.
STALL_TIMEOUT = aiohttp.ClientTimeout(total=None, sock_connect=30, sock_read=300)


class UnsupportedCacheError(BaseException):
    """Not an Exception, because the mapper of blockcache would omit the key, as if it were absent."""


class ChainstoreFileSystem(HTTPFileSystem):
    def __init__(self, **options: Any) -> None:
        if "TOKEN_FILE" in os.environ:
            options["headers"] = {"Authorization": "Bearer " + pathlib.Path(os.environ["TOKEN_FILE"]).read_text().strip()}
        if "CA_FILE" in os.environ:
            options["ssl"] = ssl.create_default_context(cafile=os.environ["CA_FILE"])
        # The server redirects a directory's name to its index, and aiohttp would decode the path on the way.
        options["allow_redirects"] = False
        # Inherited methods send their own requests, so only a callback sees every response.
        options["raise_for_status"] = check_response
        options["client_kwargs"] = {"timeout": STALL_TIMEOUT, **(options.get("client_kwargs") or {})}
        super().__init__(**options)

    # HTTPFileSystem omits the request options in this method.
    async def _pipe_file(self, name: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        options = {**self.kwargs, **options}
        options["headers"] = dict(options.get("headers", {}))  # The inherited method modifies it.
        await super()._pipe_file(name, value, mode, **options)

    def get_mapper(self, root: str = "", *arguments: Any, **options: Any) -> FSMap:
        return ChainstoreMap(root, self, *arguments, **options)

    async def _cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", *arguments: Any, **options: Any) -> Any:
        if on_error != "omit":
            return await super()._cat(path, recursive, on_error, *arguments, **options)
        result = await super()._cat(path, recursive, "return", *arguments, **options)
        if isinstance(result, BaseException):
            raise result
        return omit_missing_keys(result, (FileNotFoundError, IsADirectoryError)) if isinstance(result, dict) else result

    async def _expand_path(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None, **_: Any) -> list[str]:
        """Take every name literally, since the keys of any mapper arrive here too."""
        names = [path] if isinstance(path, str) else list(path)
        return await super()._expand_path(names, recursive, maxdepth, assume_literal=True) if names else []

    def encode_url(self, name: str) -> yarl.URL:
        return yarl.URL(os.environ["URL"] + "/v1/objects/" + urllib.parse.quote(name), encoded=True)

    def _raise_not_found_for_status(self, response: aiohttp.ClientResponse, name: str) -> None:
        """Accept only a response about an object."""
        check_status(response, name)
        if is_directory(response):
            raise IsADirectoryError(name)

    async def _ls(self, name: str, detail: bool = True, **_: Any) -> list[dict[str, Any]] | list[str]:
        try:
            entries = await self._list_directory(name)
        except FileNotFoundError:
            entries = [await self._info(name)]
        return entries if detail else [entry["name"] for entry in entries]

    # HTTPFileSystem binds ls to its own _ls, which parses the links of the HTML index.
    ls = sync_wrapper(_ls)

    # HTTPFileSystem takes "?" literally, as the start of a query.
    _glob = AsyncFileSystem._glob

    async def _list_directory(self, name: str) -> list[dict[str, Any]]:
        session = await self.set_session()
        url = self.encode_url((name.rstrip("/") + "/").lstrip("/")).with_query(format="json")
        with convert_connection_errors(name):
            async with session.get(url, **self.kwargs) as response:
                check_status(response, name)
                index = await response.json()
        return [
            {"name": entry["name"].rstrip("/"), "size": entry.get("size", 0), "type": "file" if "size" in entry else "directory"}
            for entry in index["entries"]
        ]

    async def _info(self, name: str, **_: Any) -> dict[str, Any]:
        session = await self.set_session()
        with convert_connection_errors(name):
            async with session.head(self.encode_url(name), **self.kwargs) as response:
                check_status(response, name)
        if is_directory(response):
            return {"name": name.rstrip("/"), "size": 0, "type": "directory"}
        return {"name": name, "size": response.content_length, "type": "file"}

    async def _find_type(self, name: str) -> str | None:
        """Return None if name is absent. A name that is both an object and a directory is a file."""
        try:
            return (await self._info(name))["type"]
        except FileNotFoundError:
            return None

    async def _exists(self, name: str, **_: Any) -> bool:
        return await self._find_type(name) is not None

    async def _isfile(self, name: str, **_: Any) -> bool:
        return await self._find_type(name) == "file"

    async def _isdir(self, name: str) -> bool:
        return await self._find_type(name) == "directory"

    def open(self, *arguments: Any, **options: Any) -> Any:
        return super().open(*arguments, **{**options, "is_called_by_open": True})

    def _open(
        self, name: str, mode: str = "rb", block_size: int | None = None, cache_type: str | None = None,
        cache_options: dict[str, Any] | None = None, is_called_by_open: bool = False, **options: Any,
    ) -> "ChainstoreFile":
        # fsspec's other callers, and its mmap cache, keep the missing bytes of a failed request as content.
        if not is_called_by_open:
            raise UnsupportedCacheError(f"cannot open {name!r} through blockcache or a cache with compression; use simplecache or filecache, and pass compression to open")
        cache_type = cache_type or self.cache_type
        if cache_type == "mmap":
            raise ValueError(f"cannot open {name!r} with cache_type='mmap'; use 'blockcache' or the default")
        options.pop("autocommit", None)
        options["size"] = get_readable_size(self.info(name), mode)
        # A block_size of 0, for which HTTPFileSystem streams, would make readline return no bytes.
        block_size = block_size or self.block_size or None
        return ChainstoreFile(self, name, block_size=block_size, cache_type=cache_type, cache_options=cache_options or self.cache_options, **options)

    async def open_async(self, name: str, mode: str = "rb", **options: Any) -> "ChainstoreAsyncFile":
        options["size"] = get_readable_size(await self._info(name), mode)
        return ChainstoreAsyncFile(self, name, **{**options, "cache_type": "none"})

    async def _get(self, name: str | list[str], local_path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> Any:
        # fsspec would copy nothing and report no error.
        if isinstance(name, str) and not recursive and await self._isdir(name):
            raise IsADirectoryError(name)
        # fsspec would choose the destinations as for a pattern.
        if isinstance(name, str) and glob.has_magic(name) and not isinstance(local_path, list):
            root = make_path_posix(local_path)
            is_below_root = (trailing_sep(root) or os.path.isdir(root)) and not trailing_sep(name)
            name = await self._expand_path(name, recursive, maxdepth)
            local_path = other_paths(name, root, exists=is_below_root)
            check_contained(root, local_path)
        # fsspec puts the objects of a list into one directory, where equal base names would overwrite each other.
        if not isinstance(name, str):
            is_paired = isinstance(local_path, list)
            sources = name if is_paired else await self._expand_path(name, recursive, maxdepth)
            check_distinct_destinations(sources, local_path if is_paired else [posixpath.basename(source.rstrip("/")) for source in sources])
        return await super()._get(name, local_path, recursive=recursive, maxdepth=maxdepth, **options)

    async def _get_file(self, name: str, local_path: Any, *arguments: Any, **options: Any) -> None:
        try:
            with stage_download(local_path) as destination:
                await super()._get_file(name, destination, *arguments, **options)
        except IsADirectoryError:
            # A recursive get passes each directory too. The error can also be about local_path.
            if not await self._isdir(name):
                raise
            os.makedirs(local_path, exist_ok=True)


class ChainstoreMap(FSMap):
    def getitems(self, keys: list[str], on_error: str = "raise") -> dict[str, Any]:
        if on_error != "omit":
            return super().getitems(keys, on_error)
        return omit_missing_keys(super().getitems(keys, "return"), (KeyError,))

    def __reduce__(self) -> tuple[Any, ...]:
        # FSMap would unpickle as FSMap.
        return type(self), *super().__reduce__()[1:]


class ChainstoreFile(AbstractBufferedFile):
    """Each request states its offsets, so an interrupted read cannot affect a later one."""

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.fs.cat_file(self.path, min(start, self.size), min(end, self.size), **self.kwargs)


class ChainstoreAsyncFile(AbstractAsyncStreamedFile):
    async def _fetch_range(self, start: int, end: int) -> bytes:
        return await self.fs._cat_file(self.path, min(start, self.size), min(end, self.size), **self.kwargs)


def check_distinct_destinations(names: list[str], destinations: list[Any]) -> None:
    owners: dict[str, str] = {}
    for name, destination in zip(names, destinations):
        owner = owners.setdefault(str(destination), name)
        if owner != name:
            raise ValueError(f"{owner!r} and {name!r} would both be saved as {str(destination)!r}; pass a list with one local path for each name")


def get_readable_size(info: dict[str, Any], mode: str) -> int:
    if mode != "rb":
        raise NotImplementedError(f"cannot open {info['name']!r} with mode={mode!r}; files are read-only")
    if info["type"] == "directory":
        raise IsADirectoryError(info["name"])
    return info["size"]


def omit_missing_keys(results: dict[str, Any], missing_types: tuple[type[Exception], ...]) -> dict[str, bytes]:
    """Drop the results that are errors of missing_types, and raise any other error, which fsspec would omit too."""
    for result in results.values():
        if isinstance(result, BaseException) and not isinstance(result, missing_types):
            raise result
    return {key: result for key, result in results.items() if not isinstance(result, missing_types)}


def is_directory(response: aiohttp.ClientResponse) -> bool:
    return response.status == HTTPStatus.TEMPORARY_REDIRECT or response.url.path.endswith("/")


def check_status(response: aiohttp.ClientResponse, name: str) -> None:
    if response.status == HTTPStatus.NOT_FOUND:
        raise FileNotFoundError(f"{name} (names are literal; expand a pattern with glob)" if glob.has_magic(name) else name)
    response.raise_for_status()


async def check_response(response: aiohttp.ClientResponse) -> None:
    """Raise an error for a status below 400 whose body is not the requested content."""
    if not response.ok:
        return
    name = response.url.path.partition("/v1/objects/")[2]
    # The server's own redirect is relative and adds a slash. Any other is a proxy's.
    location = response.headers.get("Location", "")
    if response.status == HTTPStatus.TEMPORARY_REDIRECT and re.fullmatch("[^/]+/", location):
        if response.method != "HEAD":
            response.close()
            raise IsADirectoryError(name)
    elif response.status >= HTTPStatus.MULTIPLE_CHOICES:
        response.close()
        raise aiohttp.ClientError(f"the request for {name!r} got status {response.status} with Location {location!r}; correct the variable URL")
    elif "Range" in response.request_info.headers and response.status != HTTPStatus.PARTIAL_CONTENT and response.content_length != 0:
        response.close()
        raise aiohttp.ClientError(f"the request for a range of {name!r} got status {response.status}, expected 206")


@contextlib.contextmanager
def stage_download(local_path: Any) -> Iterator[Any]:
    """Yield a temporary file whose content reaches local_path only on success: fsspec's caches treat any existing file as complete."""
    if not can_stage_download(local_path):
        yield local_path
        return
    temporary_path = pathlib.Path(local_path).with_name(f".chainstore-{uuid.uuid4().hex}.tmp")
    descriptor = create_unnamed_file(temporary_path.parent)
    try:
        with open(temporary_path if descriptor is None else descriptor, "w+b") as file:
            yield file
            file.flush()
            if descriptor is not None:
                with contextlib.suppress(FileExistsError):
                    # Before Python 3.13, only src_dir_fd makes os.link follow the symbolic link.
                    os.link(f"/proc/self/fd/{descriptor}", local_path, src_dir_fd=descriptor)
                    return
            if os.path.exists(local_path):
                # Copying preserves the owner, mode and hard links. Truncating last lets a concurrent reader of the same object see all bytes.
                with open(local_path, "r+b") as destination:
                    file.seek(0)
                    shutil.copyfileobj(file, destination)
                    destination.truncate()
                return
        os.replace(temporary_path, local_path)
    finally:
        temporary_path.unlink(missing_ok=True)


def create_unnamed_file(directory: pathlib.Path) -> int | None:
    """Return the descriptor of a file that a killed process cannot leave behind. Only Linux has those, and not on NFS."""
    try:
        return os.open(directory, os.O_TMPFILE | os.O_RDWR, 0o666)
    except (AttributeError, OSError):
        return None


def can_stage_download(local_path: Any) -> bool:
    """Return whether local_path is in a writable directory, and is absent or a regular file with read and write access."""
    if not isinstance(local_path, (str, pathlib.PurePath)) or os.path.islink(local_path):
        return False
    is_absent_or_regular = not os.path.exists(local_path) or (os.path.isfile(local_path) and os.access(local_path, os.R_OK | os.W_OK))
    return is_absent_or_regular and os.access(os.path.dirname(local_path) or ".", os.W_OK)


@contextlib.contextmanager
def convert_connection_errors(name: str) -> Iterator[None]:
    """Raise no OSError except for proven absence: fsspec's walk takes every OSError for an empty directory."""
    try:
        yield
    except FileNotFoundError:
        raise
    except OSError as error:
        raise aiohttp.ClientConnectionError(f"look up {name!r}: {error!r}") from error
