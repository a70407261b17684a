"""Copy the run into ./run-7 with the documented filesystem, and check its other methods."""

import http.server, pickle, socket, threading
from pathlib import Path

import aiohttp
from chainstore_fsspec import ChainstoreFileSystem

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
expect_error(IsADirectoryError, filesystem.cat, "lab1/run-7/*")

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

# A socket that is bound and does not listen refuses every connection.
refusing_socket = socket.socket()
refusing_socket.bind(("127.0.0.1", 0))


class FailingFileSystem(ChainstoreFileSystem):
    def encode_url(self, name):
        url = super().encode_url(name)
        return url.with_port(refusing_socket.getsockname()[1]) if name == directory + "/" else url


failing = FailingFileSystem()
expect_error(aiohttp.ClientError, failing.find, "lab1/run-7")
expect_error(aiohttp.ClientError, failing.glob, "lab1/run-7/**/*.txt")
expect_error(aiohttp.ClientError, list, failing.walk("lab1/run-7"))
expect_error(aiohttp.ClientError, failing.get, "lab1/run-7", str(Path.home() / "failing"), recursive=True)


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
