"""The fsspec filesystem chainstore://, over the HTTP interface (docs/tools.md)."""

import asyncio
import bisect
import concurrent.futures
import contextlib
import glob
import hashlib
import os
import pathlib
import posixpath
import re
import ssl
import urllib.parse
from collections.abc import Awaitable, Callable, Iterable, Iterator
from http import HTTPStatus
from typing import Any, NoReturn, TypeVar

import aiohttp
import yarl
from fsspec.asyn import AbstractAsyncStreamedFile, AsyncFileSystem, get_loop, sync_wrapper
from fsspec.implementations.http import HTTPFileSystem
from fsspec.implementations.local import make_path_posix, trailing_sep
from fsspec.spec import AbstractBufferedFile
from fsspec.utils import check_contained, other_paths, stringify_path

from ._download import stage_download
from ._ranges import Span, batch_spans, format_range_header, merge_spans, parse_partial_content
from ._sessions import SessionPool
from ._wrappers import omit_missing_keys, patch_wrappers, refuse_write
from .errors import DataLostError

# aiohttp's default limits a whole request to 300 s, even while it makes progress.
STALL_TIMEOUT = aiohttp.ClientTimeout(total=None, sock_connect=30, sock_read=300)
# The default limit for the concurrent requests of one find or cat_ranges.
CONCURRENT_REQUESTS = 32
# cat_ranges reads through a gap up to this size by default, which costs the server less than another range.
MAX_GAP_BYTES = 16 << 10
# It stands for the end of an object whose size is unknown.
MAX_OBJECT_BYTES = 1 << 62
LOSS_HEADER = "X-Has-Unidentified-Loss"
CLUSTER_HEADER = "X-Cluster-Id"

Argument = TypeVar("Argument")
Result = TypeVar("Result")


class UnsupportedCacheError(BaseException):
    """Not an Exception, because the mapper of blockcache would omit the key, as if it were absent."""


class ChainstoreFileSystem(HTTPFileSystem):
    """Reads objects by name, with or without chainstore://. The options default to CHAINSTORE_URL, CHAINSTORE_CA_FILE and CHAINSTORE_TOKEN_FILE.

    allow_incomplete accepts a listing or an absence that may omit the objects of a waived loss, instead of raising DataLostError.
    It is off, because zarr then reads a lost chunk as the fill value. Set it once that loss is accepted (journal/waivers.md).
    """

    protocol = "chainstore"
    _pid: int

    def __init__(
        self, *, server_url: str | None = None, ca_file: str | os.PathLike[str] | None = None, token_file: str | os.PathLike[str] | None = None,
        allow_incomplete: bool = False, **options: Any,
    ) -> None:
        self.server_url = (server_url or os.environ.get("CHAINSTORE_URL", "")).strip().rstrip("/")
        if not self.server_url.startswith(("http://", "https://")) or re.search("/v1/objects(/|$)|[?#]", self.server_url):
            raise ValueError(f"server_url or CHAINSTORE_URL is {self.server_url!r}, expected a server's HTTP address without /v1/objects, such as http://127.0.0.1:7101")
        if not isinstance(allow_incomplete, bool):
            raise TypeError(f"allow_incomplete is {allow_incomplete!r}, expected a bool")
        self.allow_incomplete = allow_incomplete
        self._sessions = SessionPool(self)
        self._cache_key: str | None = None
        if token_file := token_file or os.environ.get("CHAINSTORE_TOKEN_FILE"):
            options["headers"] = {"Authorization": "Bearer " + pathlib.Path(token_file).read_text(encoding="utf-8-sig").strip()}
        if ca_file := ca_file or os.environ.get("CHAINSTORE_CA_FILE"):
            options["ssl"] = ssl.create_default_context(cafile=ca_file)
        # The server redirects a directory's name to its index, and aiohttp would decode the path on the way.
        options["allow_redirects"] = False
        # Inherited methods send their own requests, so only a callback sees every response.
        options["raise_for_status"] = check_response
        options["client_kwargs"] = {"timeout": STALL_TIMEOUT, **(options.get("client_kwargs") or {})}
        super().__init__(**options)

    @property
    def loop(self) -> Any:
        """A forked process gets its own event loop, where fsspec would refuse the call."""
        if self._pid != os.getpid():
            self._loop, self._pid = None if self.asynchronous else get_loop(), os.getpid()
        return self._loop

    async def set_session(self) -> aiohttp.ClientSession:
        self._session = await self._sessions.get_session(lambda loop: self.get_client(loop=loop, **self.client_kwargs))
        return self._session

    def get_cache_key(self) -> str:
        """Return a file name that identifies the cluster. The first call asks the server, and blocks also in a coroutine."""
        if self._cache_key is None:
            # The caller's thread may be running any event loop, including fsspec's.
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                identity = executor.submit(asyncio.run, self._fetch_cluster_identity()).result()
            self._cache_key = "chainstore-" + hashlib.sha256(identity.encode()).hexdigest()[:32]
        return self._cache_key

    async def _fetch_cluster_identity(self) -> str:
        """Return the cluster's ID, or server_url for a server of v0.6 or a proxy that does not state it."""
        with convert_connection_errors("/healthz"):
            async with await self.get_client(**self.client_kwargs) as session, session.head(self.server_url + "/healthz", **{**self.kwargs, "raise_for_status": False}) as response:
                if CLUSTER_HEADER not in response.headers and response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
                    response.raise_for_status()
                return str(response.headers.get(CLUSTER_HEADER, self.server_url))

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """Keep a trailing slash, which selects a directory."""
        return [cls._strip_protocol(name) for name in path] if isinstance(path, list) else stringify_path(path).removeprefix("chainstore://")

    @classmethod
    def _parent(cls, path: str) -> str:
        return str(cls._strip_protocol(path)).rstrip("/").rpartition("/")[0]

    async def _refuse_write(self, *_: Any, **__: Any) -> NoReturn:
        refuse_write()

    # Several inherited methods would store an object, or report success without any effect.
    _pipe_file = _pipe = _put_file = _put = _cp_file = _copy = _mv_file = _rm_file = _rm = _mkdir = _makedirs = _refuse_write
    mv = rmdir = touch = refuse_write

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
        return list(await super()._expand_path(names, recursive, maxdepth, assume_literal=True)) if names else []

    def encode_url(self, name: str) -> yarl.URL:
        return yarl.URL(self.server_url + "/v1/objects/" + urllib.parse.quote(self._strip_protocol(name)), encoded=True)

    def _raise_not_found_for_status(self, response: aiohttp.ClientResponse, name: str) -> None:
        """Accept only a response about an object."""
        self._check_status(response, name)
        if is_directory(response):
            raise IsADirectoryError(name)

    def _check_status(self, response: aiohttp.ClientResponse, name: str) -> None:
        """Raise FileNotFoundError only for the server's own proof of absence."""
        if response.status == HTTPStatus.NOT_FOUND:
            # The answer to HEAD has no body, so these headers identify the server's errors.
            if response.content_type != "application/json" or "accept" not in re.split(r"[,\s]+", ",".join(response.headers.getall("Vary", [])).lower()):
                raise aiohttp.ClientError(f"the request for {name!r} got status 404 from a proxy or another service; check server_url or CHAINSTORE_URL")
            self._check_completeness(LOSS_HEADER in response.headers, name)
            raise FileNotFoundError(f"{name} (names are literal; expand a pattern with glob)" if glob.has_magic(name) else name)
        response.raise_for_status()

    def _check_completeness(self, has_unidentified_loss: bool, name: str) -> None:
        if has_unidentified_loss and not self.allow_incomplete:
            raise DataLostError(f"has_unidentified_loss: objects were lost together with their names, and {name!r} may be or contain one; allow_incomplete=True returns what is left")

    async def _ls(self, path: str, detail: bool = True, **_: Any) -> list[dict[str, Any]] | list[str]:
        try:
            entries = await self._list_directory(path)
        except FileNotFoundError:
            entries = [await self._info(path)]
        return entries if detail else [entry["name"] for entry in entries]

    # HTTPFileSystem binds ls to its own _ls, which parses the links of the HTML index.
    ls = sync_wrapper(_ls)

    async def _glob(self, path: str, *arguments: Any, **options: Any) -> Any:
        """HTTPFileSystem takes "?" literally, as the start of a query."""
        if self._strip_protocol(path).startswith("/"):
            raise ValueError(f"path is {path!r}, but no name starts with a slash")
        return await AsyncFileSystem._glob(self, path, *arguments, **options)

    async def _find(self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **_: Any) -> Any:
        """List a whole tree with one request, and each level of a limited depth with concurrent ones."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError(f"maxdepth is {maxdepth}, expected at least 1")
        name = self._strip_protocol(path)
        root = name.rstrip("/")
        try:
            level = await self._list_directory(root, is_recursive=maxdepth is None)
        except FileNotFoundError:
            entries = [await self._info(name)] if await self._isfile(name) else []
        else:
            entries, depth = list(level), 1
            # Servers of v0.5 return directories in a recursive listing too.
            while depth != maxdepth and (directories := [entry["name"] for entry in level if entry["type"] == "directory"]):
                level = [entry for listing in await map_concurrently(self._list_directory, directories, self.batch_size) for entry in listing]
                entries += level
                depth += 1
        found = {entry["name"]: entry for entry in entries if entry["type"] == "file"}
        if withdirs:
            for entry in entries:
                directory = entry["name"] if entry["type"] == "directory" else entry["name"].rpartition("/")[0]
                while directory and len(directory) >= len(root):
                    found.setdefault(directory, describe_directory(directory))
                    directory = directory.rpartition("/")[0]
        return dict(sorted(found.items())) if detail else sorted(found)

    async def _cat_ranges(
        self, paths: list[str], starts: Any, ends: Any, max_gap: int | None = None, batch_size: int | None = None, on_error: str = "return", **options: Any,
    ) -> list[bytes | Exception]:
        """Select bytes as slices do. Near ranges are merged, and a request has many ranges of one object."""
        if not isinstance(paths, list):
            raise TypeError(f"paths is a {type(paths).__name__}, expected a list")
        starts, ends = (bounds if isinstance(bounds, Iterable) else [bounds] * len(paths) for bounds in (starts, ends))
        slices_by_name: dict[str, dict[int, slice]] = {}
        for index, (name, start, end) in enumerate(zip(paths, starts, ends, strict=True)):
            slices_by_name.setdefault(name, {})[index] = slice(start, end)
        concurrency = get_concurrency(batch_size or self.batch_size)
        results: dict[int, bytes | Exception] = {}

        async def read_object(name: str) -> None:
            slices = slices_by_name[name]
            try:
                contents = await self._read_slices(name, list(slices.values()), MAX_GAP_BYTES if max_gap is None else max(max_gap, 0), max(concurrency // len(slices_by_name), 1), options)
                results.update(zip(slices, contents))
            except Exception as error:
                if on_error != "return":
                    raise
                results.update(dict.fromkeys(slices, error))

        await map_concurrently(read_object, list(slices_by_name), concurrency)
        return [results[index] for index in range(len(paths))]

    async def _read_slices(self, name: str, slices: list[slice], max_gap_bytes: int, concurrency: int, options: dict[str, Any]) -> list[bytes]:
        # Without a byte to request, the size shows that the object exists.
        needs_size = any(min(bounds.start or 0, bounds.stop or 0) < 0 for bounds in slices) or not any(range(MAX_OBJECT_BYTES)[bounds] for bounds in slices)
        size = get_readable_size(await self._info(name)) if needs_size else MAX_OBJECT_BYTES
        requested = [bounds.indices(size)[:2] for bounds in slices]
        spans = merge_spans([(start, end) for start, end in requested if start < end], max_gap_bytes)
        # The server reads the ranges of a request in turn, so they are spread over all concurrent requests.
        batches = batch_spans(spans, -(-len(spans) // concurrency))
        contents = [content for batch in await map_concurrently(lambda batch: self._fetch_spans(name, batch, options), batches, concurrency) for content in batch]
        span_starts = [start for start, _ in spans]

        def cut_range(start: int, end: int) -> bytes:
            index = bisect.bisect_right(span_starts, start) - 1
            return contents[index][start - span_starts[index] : end - span_starts[index]]

        return [cut_range(start, end) if start < end else b"" for start, end in requested]

    async def _fetch_spans(self, name: str, spans: list[Span], options: dict[str, Any]) -> list[bytes]:
        options = {**self.kwargs, **options}
        options["headers"] = {**options.get("headers", {}), "Range": format_range_header(spans)}
        session = await self.set_session()
        async with session.get(self.encode_url(name), **options) as response:
            body = await response.read()
        if response.status != HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
            self._raise_not_found_for_status(response, name)
        if response.status == HTTPStatus.PARTIAL_CONTENT:
            return parse_partial_content(spans, response.headers.get("Content-Range"), body)
        # The object is empty, or ends before the first span.
        return [b""] * len(spans)

    async def _list_directory(self, name: str, is_recursive: bool = False) -> list[dict[str, Any]]:
        session = await self.set_session()
        query = {"format": "json", "recursive": "true"} if is_recursive else {"format": "json"}
        url = self.encode_url((self._strip_protocol(name).rstrip("/") + "/").lstrip("/")).with_query(query)
        with convert_connection_errors(name):
            async with session.get(url, **self.kwargs) as response:
                self._check_status(response, name)
                index = await response.json()
        self._check_completeness(index.get("has_unidentified_loss", False), name)
        return [
            {"name": entry["name"].rstrip("/"), "size": entry.get("size", 0), "type": "file" if "size" in entry else "directory"}
            for entry in index["entries"]
        ]

    async def _info(self, path: str, **_: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        session = await self.set_session()
        with convert_connection_errors(path):
            async with session.head(self.encode_url(path), **self.kwargs) as response:
                self._check_status(response, path)
        if is_directory(response):
            return describe_directory(path.rstrip("/"))
        return {"name": path, "size": response.content_length, "type": "file"}

    async def _find_type(self, name: str) -> str | None:
        """Return None if name is absent. A name that is both an object and a directory is a file."""
        try:
            return str((await self._info(name))["type"])
        except FileNotFoundError:
            return None

    async def _exists(self, path: str, **_: Any) -> bool:
        return await self._find_type(path) is not None

    async def _isfile(self, path: str, **_: Any) -> bool:
        return await self._find_type(path) == "file"

    async def _isdir(self, path: str) -> bool:
        return await self._find_type(path) == "directory"

    def open(self, *arguments: Any, **options: Any) -> Any:
        return super().open(*arguments, **{**options, "is_called_by_open": True})

    def _open(
        self, name: str, mode: str = "rb", block_size: int | None = None, cache_type: str | None = None,
        cache_options: dict[str, Any] | None = None, is_called_by_open: bool = False, **options: Any,
    ) -> "ChainstoreFile":
        if mode != "rb":
            refuse_write()
        # fsspec's other callers, and its mmap cache, keep the missing bytes of a failed request as content.
        if not is_called_by_open:
            raise UnsupportedCacheError(f"cannot open {name!r} through blockcache or a cache with compression; use simplecache or filecache, and pass compression to open")
        cache_type = cache_type or self.cache_type
        if cache_type == "mmap":
            raise ValueError(f"cannot open {name!r} with cache_type='mmap'; use 'blockcache' or the default")
        options.pop("autocommit", None)
        options["size"] = get_readable_size(self.info(name))
        # A block_size of 0, for which HTTPFileSystem streams, would make readline return no bytes.
        block_size = block_size or self.block_size or None
        return ChainstoreFile(self, name, block_size=block_size, cache_type=cache_type, cache_options=cache_options or self.cache_options, **options)

    async def open_async(self, path: str, mode: str = "rb", **options: Any) -> "ChainstoreAsyncFile":
        if mode != "rb":
            refuse_write()
        options["size"] = get_readable_size(await self._info(path))
        return ChainstoreAsyncFile(self, path, **{**options, "cache_type": "none"})

    async def _get(self, rpath: str | list[str], lpath: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> Any:
        rpath = self._strip_protocol(rpath)
        # fsspec would copy nothing and report no error.
        if isinstance(rpath, str) and not recursive and await self._isdir(rpath):
            raise IsADirectoryError(rpath)
        # fsspec would choose the destinations as for a pattern.
        if isinstance(rpath, str) and glob.has_magic(rpath) and not isinstance(lpath, list):
            root = make_path_posix(lpath)
            is_below_root = (trailing_sep(root) or os.path.isdir(root)) and not trailing_sep(rpath)
            rpath = await self._expand_path(rpath, recursive, maxdepth)
            lpath = other_paths(rpath, root, exists=is_below_root)
            check_contained(root, lpath)
        # fsspec puts the objects of a list into one directory, where equal base names would overwrite each other.
        if not isinstance(rpath, str):
            is_paired = isinstance(lpath, list)
            sources = rpath if is_paired else await self._expand_path(rpath, recursive, maxdepth)
            check_distinct_destinations(sources, lpath if is_paired else [posixpath.basename(source.rstrip("/")) for source in sources])
        return await super()._get(rpath, lpath, recursive=recursive, maxdepth=maxdepth, **options)

    async def _get_file(self, rpath: str, lpath: Any, *arguments: Any, **options: Any) -> None:
        try:
            with stage_download(lpath) as destination:
                await super()._get_file(rpath, destination, *arguments, **options)
        except IsADirectoryError:
            # A recursive get passes each directory too. The error can also be about lpath.
            if not await self._isdir(rpath):
                raise
            os.makedirs(lpath, exist_ok=True)


patch_wrappers(ChainstoreFileSystem)


class ChainstoreFile(AbstractBufferedFile):
    """Each request states its offsets, so an interrupted read cannot affect a later one."""

    def _fetch_range(self, start: int, end: int) -> Any:
        return self.fs.cat_file(self.path, min(start, self.size), min(end, self.size), **self.kwargs)


class ChainstoreAsyncFile(AbstractAsyncStreamedFile):
    async def _fetch_range(self, start: int, end: int) -> Any:
        return await self.fs._cat_file(self.path, min(start, self.size), min(end, self.size), **self.kwargs)


def get_concurrency(batch_size: int | None) -> int:
    """fsspec's batch_size is -1 for no limit, which aiohttp's connection pool has anyway."""
    return batch_size if batch_size and batch_size > 0 else CONCURRENT_REQUESTS


async def map_concurrently(function: Callable[[Argument], Awaitable[Result]], arguments: list[Argument], batch_size: int | None) -> list[Result]:
    """Return the results in order. The first exception cancels the other calls."""
    results: dict[int, Result] = {}
    remaining = enumerate(arguments)

    async def run_calls() -> None:
        for index, argument in remaining:
            results[index] = await function(argument)

    tasks = [asyncio.create_task(run_calls()) for _ in range(min(get_concurrency(batch_size), len(arguments)))]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
    return [results[index] for index in range(len(arguments))]


def describe_directory(name: str) -> dict[str, Any]:
    return {"name": name, "size": 0, "type": "directory"}


def check_distinct_destinations(names: list[str], destinations: list[Any]) -> None:
    owners: dict[str, str] = {}
    for name, destination in zip(names, destinations):
        owner = owners.setdefault(str(destination), name)
        if owner != name:
            raise ValueError(f"{owner!r} and {name!r} would both be saved as {str(destination)!r}; pass a list with one local path for each name")


def get_readable_size(info: dict[str, Any]) -> int:
    if info["type"] == "directory":
        raise IsADirectoryError(info["name"])
    return int(info["size"])


def is_directory(response: aiohttp.ClientResponse) -> bool:
    return response.status == HTTPStatus.TEMPORARY_REDIRECT or response.url.path.endswith("/")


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
        raise aiohttp.ClientError(f"the request for {name!r} got status {response.status} with Location {location!r}; correct server_url or CHAINSTORE_URL")
    elif "Range" in response.request_info.headers and response.status != HTTPStatus.PARTIAL_CONTENT and response.content_length != 0:
        response.close()
        raise aiohttp.ClientError(f"the request for a range of {name!r} got status {response.status}, expected 206")


@contextlib.contextmanager
def convert_connection_errors(name: str) -> Iterator[None]:
    """Raise no OSError except for proven absence: fsspec's walk takes every OSError for an empty directory."""
    try:
        yield
    except FileNotFoundError:
        raise
    except OSError as error:
        raise aiohttp.ClientConnectionError(f"look up {name!r}: {error!r}") from error
