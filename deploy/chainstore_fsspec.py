"""An fsspec filesystem over chainstore's HTTP interface (docs/tools.md).

It takes plain object names, and reads the variables URL, CA_FILE and TOKEN_FILE.
"""

import contextlib, itertools, os, pathlib, re, shutil, ssl, sys, urllib.parse, uuid
from collections.abc import Awaitable, Callable, Iterator
from http import HTTPStatus
from typing import Any

import aiohttp, yarl
from fsspec.asyn import sync_wrapper
from fsspec.caching import BaseCache, MMapCache
from fsspec.implementations.http import AsyncStreamFile, HTTPFile, HTTPFileSystem, HTTPStreamFile, has_magic
from fsspec.mapping import FSMap

# aiohttp's default limits a whole request to 300 s, even while it makes progress.
STALL_TIMEOUT = aiohttp.ClientTimeout(total=None, sock_connect=30, sock_read=300)


class ChainstoreFileSystem(HTTPFileSystem):
    def __init__(self, *, expand_patterns: bool = True, **options: Any) -> None:
        self.expand_patterns = expand_patterns
        if "TOKEN_FILE" in os.environ:
            options["headers"] = {"Authorization": "Bearer " + pathlib.Path(os.environ["TOKEN_FILE"]).read_text().strip()}
        if "CA_FILE" in os.environ:
            options["ssl"] = ssl.create_default_context(cafile=os.environ["CA_FILE"])
        # The server redirects a directory's name to its index, and aiohttp would decode the path on the way.
        options["allow_redirects"] = False
        # Open files send their own requests, so only a callback sees every response.
        options["raise_for_status"] = check_response
        options["client_kwargs"] = {"timeout": STALL_TIMEOUT, **(options.get("client_kwargs") or {})}
        super().__init__(**options)

    # HTTPFileSystem omits the request options in these two methods.
    async def open_async(self, name: str, mode: str = "rb", size: int | None = None, **options: Any) -> Any:
        file = await super().open_async(name, mode, size)
        file.__class__ = ChainstoreAsyncStreamFile
        file.read_buffer = bytearray()
        file.kwargs = {**self.kwargs, **options}
        return file

    async def _pipe_file(self, name: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        options = {**self.kwargs, **options}
        options["headers"] = dict(options.get("headers", {}))  # The inherited method modifies it.
        await super()._pipe_file(name, value, mode, **options)

    def get_mapper(self, root: str = "", *arguments: Any, **options: Any) -> FSMap:
        # FSMap reads with cat, which would expand a key or root as a glob pattern.
        filesystem = type(self)(*self.storage_args, **{**self.storage_options, "expand_patterns": False})
        return ChainstoreMap(root, filesystem, *arguments, **options)

    async def _cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", *arguments: Any, **options: Any) -> Any:
        if on_error != "omit":
            return await super()._cat(path, recursive, on_error, *arguments, **options)
        result = await super()._cat(path, recursive, "return", *arguments, **options)
        return omit_missing_keys(result, (FileNotFoundError, IsADirectoryError)) if isinstance(result, dict) else result

    async def _expand_path(self, path: str | list[str], recursive: bool = False, *arguments: Any, **options: Any) -> list[str]:
        if self.expand_patterns or recursive:
            return await super()._expand_path(path, recursive, *arguments, **options)
        return [path] if isinstance(path, str) else list(path)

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

    def _open(self, name: str, mode: str = "rb", size: int | None = None, **options: Any) -> Any:
        if mode == "rb":
            info = self.info(name)
            if info["type"] == "directory":
                raise IsADirectoryError(name)
            size = size or info["size"]
        file = super()._open(name, mode, size=size, **options)
        # HTTPFileSystem has no parameter for these classes.
        if isinstance(file, HTTPStreamFile):
            file.__class__ = ChainstoreStreamFile
            file.read_buffer = bytearray()
        else:
            file.__class__ = ChainstoreFile
            file.cache = vars(file).pop("cache")  # Move the attribute into the property.
        return file

    async def _get(self, name: str | list[str], local_path: Any, recursive: bool = False, **options: Any) -> Any:
        # fsspec would copy nothing and report no error.
        if isinstance(name, str) and not recursive and not has_magic(name) and await self._isdir(name):
            raise IsADirectoryError(name)
        return await super()._get(name, local_path, recursive=recursive, **options)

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


class ChainstoreStreamFile(HTTPStreamFile):
    read_buffer: bytearray

    async def _read(self, num: int = -1) -> bytes:
        return await read_full_length(self, super()._read, num)

    read = sync_wrapper(_read)


class ChainstoreAsyncStreamFile(AsyncStreamFile):
    read_buffer: bytearray

    async def read(self, num: int = -1) -> bytes:
        return await read_full_length(self, super().read, num)


class ChainstoreFile(HTTPFile):
    """Converts every MMapCache, also the one that fsspec's blockcache filesystem assigns after _open."""

    @property
    def cache(self) -> BaseCache | None:
        return self._cache

    @cache.setter
    def cache(self, cache: BaseCache | None) -> None:
        if isinstance(cache, MMapCache):
            cache.__class__ = ChainstoreMMapCache
        self._cache = cache


class ChainstoreMMapCache(MMapCache):
    """Adds an index to blocks only once that block is stored. The blockcache filesystem shares, counts and persists that set.

    MMapCache adds the index before the request, and also requests the empty block after the end.
    """

    def _fetch(self, start: int | None, end: int | None) -> bytes:
        start = start or 0
        end = self.size if end is None else min(end, self.size)
        if start >= end:
            return b""
        block_range = range(start // self.blocksize, (end - 1) // self.blocksize + 1)
        for is_cached, group in itertools.groupby(block_range, lambda index: index in self.blocks):
            indexes = list(group)
            if is_cached:
                self.hit_count += len(indexes)
            else:
                self._fetch_consecutive_blocks(indexes)
        return self.cache[start:end]

    def _fetch_consecutive_blocks(self, indexes: list[int]) -> None:
        start = indexes[0] * self.blocksize
        end = min((indexes[-1] + 1) * self.blocksize, self.size)
        self.miss_count += len(indexes)
        self.total_requested_bytes += end - start
        self.cache[start:end] = self.fetcher(start, end)
        self.blocks.update(indexes)


def omit_missing_keys(results: dict[str, Any], missing_types: tuple[type[Exception], ...]) -> dict[str, bytes]:
    """Drop the results that are errors of missing_types, and raise any other error, which fsspec would omit too."""
    for result in results.values():
        if isinstance(result, BaseException) and not isinstance(result, missing_types):
            raise result
    return {key: result for key, result in results.items() if not isinstance(result, missing_types)}


async def read_full_length(file: ChainstoreStreamFile | ChainstoreAsyncStreamFile, read_chunk: Callable[[int], Awaitable[bytes]], length: int) -> bytes:
    """Return fewer than length bytes only at the end of the stream. read_chunk returns only those that have arrived.

    A canceled call leaves its bytes in file.read_buffer for the next call, and file.loc unchanged.
    """
    if length < 0:
        length = sys.maxsize
    buffer = file.read_buffer
    while len(buffer) < length and (chunk := await read_chunk(length - len(buffer))):
        buffer.extend(chunk)
        file.loc -= len(chunk)  # read_chunk has advanced it.
    with memoryview(buffer) as view:
        content = bytes(view[:length])
    del buffer[:length]
    file.loc += len(content)
    return content


def is_directory(response: aiohttp.ClientResponse) -> bool:
    return response.status == HTTPStatus.TEMPORARY_REDIRECT or response.url.path.endswith("/")


def check_status(response: aiohttp.ClientResponse, name: str) -> None:
    if response.status == HTTPStatus.NOT_FOUND:
        raise FileNotFoundError(name)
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
    """Yield a temporary path whose content reaches local_path only on success: fsspec's caches treat any existing file as complete."""
    if not can_stage_download(local_path):
        yield local_path
        return
    temporary_path = pathlib.Path(local_path).with_name(f".chainstore-{uuid.uuid4().hex}.tmp")
    try:
        yield temporary_path
        if os.path.exists(local_path):
            # Copying preserves the owner, mode and hard links. Truncating last lets a concurrent reader of the same object see all bytes.
            with open(temporary_path, "rb") as source, open(local_path, "r+b") as destination:
                shutil.copyfileobj(source, destination)
                destination.truncate()
        else:
            os.replace(temporary_path, local_path)
    finally:
        temporary_path.unlink(missing_ok=True)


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
