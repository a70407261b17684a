"""Copy the run into ./run-7 with the documented filesystem, and check its other methods."""

import asyncio, gzip, http.server, io, os, pickle, signal, socket, subprocess, sys, tempfile, threading
from pathlib import Path
from unittest import mock

import aiohttp, fsspec
from chainstore.filesystem import ChainstoreFileSystem, UnsupportedCacheError

filesystem = ChainstoreFileSystem()
entries = filesystem.find("lab1/run-7", detail=True)
for name, entry in entries.items():
    content = filesystem.cat_file(name)
    assert entry["size"] == filesystem.info(name)["size"] == len(content), name
    assert filesystem.exists(name) and filesystem.isfile(name) and not filesystem.isdir(name), name
    with filesystem.open(name) as remote:
        assert remote.read() == content, name
    local_path = Path(name.removeprefix("lab1/"))
    local_path.parent.mkdir(parents=True, exist_ok=True)
    filesystem.get_file(name, str(local_path))

directory = "lab1/run-7/notes"
assert filesystem.isdir(directory) and not filesystem.isfile(directory)
assert not filesystem.exists("lab1/run-7/empty#absent")
expected = sorted(name for name in entries if name.startswith(directory + "/") and name.endswith(".txt"))
assert expected and filesystem.glob(directory + "/*.txt") == expected
assert filesystem.glob("lab1/run-?/notes/*.tx?") == expected

children = {name: entry for name, entry in entries.items() if name.rpartition("/")[0] == directory}
assert filesystem.ls(directory, detail=False) == sorted(children)
assert filesystem.ls(directory) == list(children.values())
assert filesystem.ls(expected[0]) == [entries[expected[0]]]
assert filesystem.find(expected[0]) == expected[:1]


def expect_error(error_type, function, *arguments, **options):
    try:
        result = function(*arguments, **options)
    except error_type:
        return
    raise AssertionError(f"{function.__name__}{arguments} returned {result!r:.200}, expected {error_type}")


expect_error(FileNotFoundError, filesystem.ls, "lab1/run-7/absent")
for name in directory, directory + "/":
    expect_error(IsADirectoryError, filesystem.cat_file, name)
    expect_error(IsADirectoryError, filesystem.open, name)
    expect_error(IsADirectoryError, filesystem.get, name, "file")
expect_error(IsADirectoryError, filesystem.cat, filesystem.glob("lab1/run-7/*"))
expect_error(FileNotFoundError, filesystem.cat, "lab1/run-7/*")
expect_error(FileNotFoundError, filesystem.cat, "lab1/run-7/*", on_error="omit")
expect_error(FileNotFoundError, filesystem.get, "lab1/run-7/*", str(Path.home() / "pattern"), recursive=True)

mapper = filesystem.get_mapper("lab1/run-7")
contents = {name.removeprefix("lab1/run-7/"): Path(name.removeprefix("lab1/")).read_bytes() for name in entries}
assert mapper["d[1]/f"] == contents["d[1]/f"], f"{mapper['d[1]/f']!r:.50}"
assert dict(mapper) == mapper.getitems(list(contents)) == contents
assert pickle.loads(pickle.dumps(filesystem.get_mapper("lab1/run-7/d[1]")))["f"] == contents["d[1]/f"]
expect_error(KeyError, mapper.__getitem__, "d[12]/f")

copy_directory = Path.home() / "lab1/run-7"
filesystem.get("lab1/run-7", str(copy_directory), recursive=True)
copies = {str(path.relative_to(Path.home())): path.read_bytes() for path in copy_directory.rglob("*") if path.is_file()}
assert copies == {name: Path(name.removeprefix("lab1/")).read_bytes() for name in entries}

equal_base_names = ["lab1/run-7/d[1]/f", "lab1/run-7/d1/f"]
expect_error(ValueError, filesystem.get, equal_base_names, str(Path.home() / "flat") + "/")
expect_error(ValueError, filesystem.get, equal_base_names, [str(Path.home() / "flat")] * 2)
assert not (Path.home() / "flat").exists()
filesystem.get(expected, [str(Path.home() / "listed" / name) for name in expected])
assert all((Path.home() / "listed" / name).read_bytes() == copies[name] for name in expected)

# A socket that is bound and does not listen refuses every connection.
refusing_socket = socket.socket()
refusing_socket.bind(("127.0.0.1", 0))


class FailingFileSystem(ChainstoreFileSystem):
    def encode_url(self, name):
        url = super().encode_url(name)
        return url.with_port(refusing_socket.getsockname()[1]) if name == self.refused_name else url


failing = FailingFileSystem()
# Without maxdepth, the root's listing is the only one.
for failing.refused_name, maxdepth in (directory + "/", 9), ("lab1/run-7/", None):
    expect_error(aiohttp.ClientError, failing.find, "lab1/run-7", maxdepth=maxdepth)
    expect_error(aiohttp.ClientError, failing.glob, "lab1/run-7/**/*.txt", maxdepth=maxdepth)
    expect_error(aiohttp.ClientError, list, failing.walk("lab1/run-7"))
    expect_error(aiohttp.ClientError, failing.get, "lab1/run-7", str(Path.home() / "failing"), recursive=True, maxdepth=maxdepth)


def encode_refused_url(name):
    return ChainstoreFileSystem.encode_url(filesystem, name).with_port(refusing_socket.getsockname()[1])


def check_omitted_keys(mapper):
    keys = ["d[1]/f", "absent"]
    names = ["lab1/run-7/" + key for key in keys]
    assert mapper.getitems(keys, on_error="omit") == {keys[0]: contents[keys[0]]}
    assert mapper.fs.cat(names, on_error="omit") == {names[0]: contents[keys[0]]}
    mapper.fs.encode_url = encode_refused_url
    expect_error(aiohttp.ClientError, mapper.getitems, keys, on_error="omit")
    expect_error(aiohttp.ClientError, mapper.fs.cat, names, on_error="omit")
    assert isinstance(mapper.getitems(keys, on_error="return")[keys[0]], aiohttp.ClientError)
    del mapper.fs.encode_url


def check_stream_reads(name, content):
    with filesystem.open(name, block_size=0) as remote:
        assert [remote.read(0), remote.read(len(content) - 1), remote.read(2), remote.read(1)] == [b"", content[:-1], content[-1:], b""]


async def check_asynchronous_stream_reads(name, content):
    asynchronous = ChainstoreFileSystem(asynchronous=True, skip_instance_cache=True)
    async with await asynchronous.set_session(), await asynchronous.open_async(name) as remote:
        assert [await remote.read(len(content) - 1), await remote.read()] == [content[:-1], content[-1:]]


def check_file_caches(name, content):
    uncached = ChainstoreFileSystem(skip_instance_cache=True)
    expect_error(ValueError, uncached.open, name, cache_type="mmap")
    expect_error(ValueError, ChainstoreFileSystem(cache_type="mmap").open, name)
    for cache_type in "bytes", "readahead", "blockcache", "first", "none":
        # The size is a multiple of block_size, so an empty block follows the end.
        with uncached.open(name, cache_type=cache_type, block_size=len(content)) as remote:
            uncached.encode_url = encode_refused_url
            expect_error(aiohttp.ClientError, remote.read, 16)
            del uncached.encode_url
            assert remote.read(16) + remote.read() + remote.read(1) == content, cache_type
    with uncached.open(name, block_size=0) as remote:
        assert remote.readline() == io.BytesIO(content).readline()
        assert pickle.loads(pickle.dumps(remote)).read(16) == remote.read(16)


def check_caching_filesystems(cache_directory):
    def create_cache(protocol, **options):
        return fsspec.filesystem(protocol, fs=filesystem, cache_storage=tempfile.mkdtemp(dir=cache_directory), **options)

    expect_error(UnsupportedCacheError, create_cache("blockcache").open, "lab1/run-7/d1/f")
    expect_error(UnsupportedCacheError, create_cache("blockcache").get_mapper("lab1/run-7").getitems, ["d1/f", "d[1]/f"], on_error="omit")
    for protocol in "simplecache", "filecache":
        decompressing = create_cache(protocol, compression="gzip")
        for _ in range(2):
            expect_error(UnsupportedCacheError, decompressing.open, "lab1/run-7/d1/f")
        mapper = create_cache(protocol).get_mapper("lab1/run-7")
        assert mapper["d[1]/f"] == contents["d[1]/f"] != contents["d1/f"], protocol
        expect_error(KeyError, mapper.__getitem__, "d[12]/f")


def check_literal_destinations(output_directory):
    """A name with a pattern's characters is copied to the same paths as any other."""
    trees = []
    for source in "d1", "d[1]":
        root = Path(tempfile.mkdtemp(dir=output_directory))
        for index, suffix in enumerate(["/f", "", "/"]):
            (root / f"existing{index}").mkdir()
            for target in f"existing{index}", f"new{index}", f"slash{index}/":
                filesystem.get(f"lab1/run-7/{source}{suffix}", f"{root}/{target}", recursive=suffix != "/f")
        files = {str(path.relative_to(root)).replace(source, "SOURCE"): path.read_bytes() for path in root.rglob("*") if path.is_file()}
        assert list(files.values()) == [contents[source + "/f"]] * 9, files
        trees.append(sorted(files))
    assert trees[0] == trees[1], trees


class PausingHandler(http.server.BaseHTTPRequestHandler):
    """Sends the first byte of a range of server.content, calls server.on_pause, and sends the rest once server.resume_event is set."""

    def do_HEAD(self):
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n" % len(self.server.content))

    def do_GET(self):
        first, last = map(int, self.headers.get("Range", "bytes=0-999").removeprefix("bytes=").split("-"))
        body = self.server.content[first : last + 1]
        self.wfile.write(b"HTTP/1.0 %d OK\r\nContent-Length: %d\r\n\r\n" % (206 if "Range" in self.headers else 200, len(body)) + body[:1])
        if not self.server.resume_event.is_set():
            self.server.on_pause()
        self.server.resume_event.wait()
        self.wfile.write(body[1:])


def start_pausing_server(on_pause, content=b"01234567"):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), PausingHandler)
    server.content, server.on_pause, server.resume_event = content, on_pause, threading.Event()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def connect_to_server(server, **options):
    connected = ChainstoreFileSystem(skip_instance_cache=True, **options)
    connected.encode_url = lambda name: f"http://127.0.0.1:{server.server_port}/v1/objects/{name}"
    return connected


async def check_canceled_read(length):
    loop = asyncio.get_running_loop()
    server = start_pausing_server(lambda: loop.call_soon_threadsafe(task.cancel))
    asynchronous = connect_to_server(server, asynchronous=True)
    async with await asynchronous.set_session(), await asynchronous.open_async("digits") as remote:
        remote.seek(1)
        task = asyncio.create_task(remote.read(length))
        [result] = await asyncio.gather(task, return_exceptions=True)
        assert isinstance(result, asyncio.CancelledError), result
        server.resume_event.set()
        actual = [remote.tell(), await remote.read(1), remote.tell(), await remote.read(), remote.tell()]
        assert actual == [1, b"1", 2, b"234567", 8], actual


async def wait_for_other_tasks():
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})


def check_interrupted_read():
    def interrupt_main_thread():
        is_reading.wait()
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    def read_digits():
        is_reading.set()
        return remote.read(4)

    is_reading = threading.Event()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    server = start_pausing_server(interrupt_main_thread)
    with connect_to_server(server).open("digits", block_size=0) as remote:
        expect_error(KeyboardInterrupt, read_digits)
        server.resume_event.set()
        fsspec.asyn.sync(remote.fs.loop, wait_for_other_tasks)
        actual = [remote.tell(), remote.read()]
        assert actual == [0, b"01234567"], actual


def check_killed_download(output_directory):
    is_paused = threading.Event()
    server = start_pausing_server(is_paused.set)
    code = "import fsspec; fsspec.filesystem('chainstore').get_file('digits', 'digits')"
    process = subprocess.Popen([sys.executable, "-c", code], cwd=output_directory, env={**os.environ, "CHAINSTORE_URL": f"http://127.0.0.1:{server.server_port}"})
    assert is_paused.wait(120)
    is_staging = any(os.path.realpath(path).startswith(os.path.realpath(output_directory)) for path in Path(f"/proc/{process.pid}/fd").iterdir())
    process.kill()
    process.wait()
    assert is_staging and os.listdir(output_directory) == [], os.listdir(output_directory)


def check_decompression_after_cache(cache_directory):
    server = start_pausing_server(None, gzip.compress(b"ACGT"))
    server.resume_event.set()
    with fsspec.filesystem("simplecache", fs=connect_to_server(server), cache_storage=cache_directory).open("reads.gz", compression="gzip") as file:
        assert file.read() == b"ACGT"


mapper = ChainstoreFileSystem(skip_instance_cache=True).get_mapper("lab1/run-7")
check_omitted_keys(mapper)
check_omitted_keys(pickle.loads(pickle.dumps(mapper)))
for check in check_caching_filesystems, check_literal_destinations, check_killed_download, check_decompression_after_cache:
    with tempfile.TemporaryDirectory() as temporary_directory:
        check(temporary_directory)
check_interrupted_read()
for length in 6, -1:
    asyncio.run(check_canceled_read(length))
check_stream_reads("lab1/run-7/reads.bam", contents["reads.bam"])
asyncio.run(check_asynchronous_stream_reads("lab1/run-7/reads.bam", contents["reads.bam"]))
check_file_caches("lab1/run-7/reads.bam", contents["reads.bam"])


class TruncatingHandler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self) -> None:
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 8\r\n\r\n")

    def do_GET(self) -> None:
        self.do_HEAD()
        self.wfile.write(self.server.body)


def check_interrupted_download(protocol: str) -> None:
    server = http.server.HTTPServer(("127.0.0.1", 0), TruncatingHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    uncached = ChainstoreFileSystem(skip_instance_cache=True)
    uncached.encode_url = lambda name: f"http://127.0.0.1:{server.server_port}/v1/objects/{name}"
    with tempfile.TemporaryDirectory() as cache_directory:
        cached = fsspec.filesystem(protocol, fs=uncached, cache_storage=cache_directory)
        server.body = b"0123"
        expect_error(aiohttp.ClientError, cached.open, "digits")
        assert [path for path in Path(cache_directory).rglob("*") if not path.is_dir()] == []
        server.body = b"01234567"
        with cached.open("digits") as file:
            assert file.read() == b"01234567"
        # filecache downloads an expired entry to its existing file.
        server.body = b"0123"
        expect_error(aiohttp.ClientError, uncached.get_file, "digits", file.name)
        assert Path(file.name).read_bytes() == b"01234567"


def check_download_destinations(name: str, content: bytes, output_directory: Path) -> None:
    buffer = io.BytesIO()
    filesystem.get_file(name, buffer)
    assert buffer.getvalue() == content

    paths = [output_directory / base_name for base_name in ("n" * 255, "existing", "hard_link", "symlink", "fifo")]
    new_path, existing_path, hard_link, symlink, fifo = paths
    symlink.symlink_to(existing_path)
    for path in new_path, symlink:
        filesystem.get_file(name, path)
    assert new_path.read_bytes() == existing_path.read_bytes() == content
    assert new_path.stat().st_mode == existing_path.stat().st_mode

    existing_path.chmod(0o600)
    os.link(existing_path, hard_link)
    for path in existing_path, hard_link, symlink:
        existing_path.write_bytes(content + b"old")
        filesystem.get([name], [str(path)])
        assert hard_link.read_bytes() == existing_path.read_bytes() == content, path
        assert path.stat().st_mode & 0o777 == 0o600, path

    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        filesystem.get_file(name, fifo)
        assert reader.read() == content
    assert set(output_directory.iterdir()) == set(paths)


with tempfile.TemporaryDirectory() as output_directory:
    check_download_destinations("lab1/run-7/d[1]/f", contents["d[1]/f"], Path(output_directory))
for protocol in "simplecache", "filecache":
    check_interrupted_download(protocol)
# The same on a filesystem without O_TMPFILE.
with mock.patch("chainstore._download.create_unnamed_file", return_value=None), tempfile.TemporaryDirectory() as output_directory:
    check_download_destinations("lab1/run-7/d[1]/f", contents["d[1]/f"], Path(output_directory))
    check_interrupted_download("simplecache")


class MaintenanceHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(proxy_status)
        self.send_header("Location", "maintenance/")
        self.send_header("Content-Length", "1")
        self.end_headers()
        self.wfile.write(b"?")


proxy = http.server.HTTPServer(("127.0.0.1", 0), MaintenanceHandler)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
for proxy_status, length in (302, 16), (302, -1), (307, 16), (307, -1), (200, 16):
    proxied = ChainstoreFileSystem(skip_instance_cache=True)
    with proxied.open("lab1/run-7/reads.bam", block_size=1024) as remote:
        proxied.encode_url = lambda name: f"http://127.0.0.1:{proxy.server_port}/v1/objects/{name}"
        expect_error((aiohttp.ClientError, IsADirectoryError), remote.read, length)

timeout = filesystem._session.timeout
assert timeout.total is None and timeout.sock_read, timeout
