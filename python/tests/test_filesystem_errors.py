"""The filesystem only reads, and reports only proven absence, also through each wrapper. test/tools/waiver_test.go covers a loss."""

import http.server
import os
import subprocess
import sys
import threading

import aiohttp
import fsspec
import numpy
import pytest
import zarr

from chainstore.filesystem import ChainstoreFileSystem

WRAPPERS = ["", "simplecache", "filecache", "dir", "dir::simplecache", "filecache::dir"]


class StatusHandler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.wfile.write(b"HTTP/1.0 %d Error\r\nContent-Type: application/json\r\nContent-Length: 0\r\n\r\n" % self.server.status)

    do_GET = do_HEAD


@pytest.fixture(params=[404, 503])
def failing_url(request):
    """A proxy answers so while it has no server."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        server.status = request.param
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def open_wrapped(wrappers, root, **options):
    """Return the filesystem, and its name for root."""
    filesystem = ChainstoreFileSystem(skip_instance_cache=True, **options)
    for protocol in reversed(wrappers.split("::") if wrappers else []):
        if protocol == "dir":
            path, root = root.split("/")
        filesystem = fsspec.filesystem(protocol, fs=filesystem, skip_instance_cache=True, **({"path": path} if protocol == "dir" else {}))
    return filesystem, root


@pytest.mark.parametrize("wrappers", WRAPPERS)
def test_failure_is_no_absence(wrappers, failing_url, tmp_path):
    filesystem, root = open_wrapped(wrappers, "lab/run", server_url=failing_url)
    name = root + "/a"
    for method in "exists", "lexists", "isfile", "isdir", "info", "size", "ls", "find", "glob", "du", "open", "cat", "cat_file":
        with pytest.raises(aiohttp.ClientError):
            getattr(filesystem, method)(name)
    for call in lambda: list(filesystem.walk(root)), lambda: filesystem.cat([name], on_error="omit"), lambda: filesystem.get(root, str(tmp_path), recursive=True):
        with pytest.raises(aiohttp.ClientError):
            call()
    for mapper in filesystem.get_mapper(root), fsspec.FSMap(root, filesystem):
        for call in lambda: "a" in mapper, lambda: mapper.get("a"), lambda: list(mapper), lambda: mapper.getitems(["a"], on_error="omit"):
            with pytest.raises(aiohttp.ClientError):
                call()


@pytest.mark.parametrize("wrappers", WRAPPERS)
def test_absence_and_copies(wrappers, prefix, put_objects, tmp_path):
    put_objects(prefix, {"a/f": b"a", "b/f": b"b"})
    filesystem, root = open_wrapped(wrappers, prefix)
    actual = [[method(f"{root}/{name}") for method in (filesystem.exists, filesystem.isfile, filesystem.isdir)] for name in ("a", "a/f", "absent")]
    assert actual == [[True, False, True], [True, True, False], [False, False, False]]
    assert fsspec.FSMap(root, filesystem).getitems(["a/f", "absent"], on_error="omit") == {"a/f": b"a"}
    with pytest.raises(ValueError, match="both be saved"):
        filesystem.get([root + "/a/f", root + "/b/f"], f"{tmp_path}/")
    with pytest.raises(IsADirectoryError):
        filesystem.get(root + "/a", f"{tmp_path}/")
    with pytest.raises(FileNotFoundError):
        filesystem.cat_ranges([root + "/absent"], [3], [3], on_error="raise")


@pytest.mark.parametrize("wrappers", WRAPPERS)
def test_every_write_is_refused(wrappers, prefix, put_objects):
    put_objects(prefix, {"a": b"a"})
    filesystem, root = open_wrapped(wrappers, prefix)
    mapper = fsspec.FSMap(root, filesystem)
    for key in "a", "new":
        name = f"{root}/{key}"
        calls = [
            (filesystem.pipe_file, name, b"b"), (filesystem.pipe, {name: b"b"}), (filesystem.write_bytes, name, b"b"), (filesystem.write_text, name, "b"),
            (filesystem.put, __file__, name), (filesystem.put_file, __file__, name), (filesystem.copy, root + "/a", name), (filesystem.mv, root + "/a", name),
            *((method, name) for method in (filesystem.touch, filesystem.rm, filesystem.rm_file, filesystem.mkdir, filesystem.makedirs, filesystem.rmdir)),
            *((filesystem.open, name, mode) for mode in ("wb", "w", "ab", "xb", "r+b")),
            (fsspec.core.OpenFiles([fsspec.core.OpenFile(filesystem, name, "wb")], mode="wb", fs=filesystem).__enter__,),
            (mapper.__setitem__, key, b"b"), (mapper.setitems, {key: b"b"}), (mapper.__delitem__, key), (mapper.delitems, [key]), (mapper.clear,),
        ]
        for method, *arguments in calls:
            with pytest.raises(NotImplementedError, match="read-only"):
                method(*arguments)
    assert dict(mapper) == {"a": b"a"} and mapper.get("new") is None


class ClusterHandler(http.server.BaseHTTPRequestHandler):
    """Every object has the content server.content."""

    def do_HEAD(self):
        header = b"X-Cluster-Id: %s\r\n" % self.server.content if self.server.states_id else b""
        self.wfile.write(b"HTTP/1.0 200 OK\r\n%sContent-Length: %d\r\n\r\n" % (header, len(self.server.content)))

    def do_GET(self):
        self.do_HEAD()
        self.server.read_count += 1
        self.wfile.write(self.server.content)


@pytest.fixture
def other_cluster():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ClusterHandler) as server:
        server.content, server.states_id, server.read_count, server.url = b"other", True, 0, f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize("states_id", [True, False])
def test_cache_separates_clusters(protocol, states_id, other_cluster, prefix, put_objects, tmp_path, monkeypatch):
    put_objects(prefix, {"a": b"first"})
    other_cluster.states_id = states_id
    for url, expected in [(os.environ["CHAINSTORE_URL"], b"first"), (other_cluster.url, b"other")] * 2:
        monkeypatch.setenv("CHAINSTORE_URL", url)
        for skip_instance_cache in False, True:
            cache = fsspec.filesystem(protocol, target_protocol="chainstore", cache_storage=str(tmp_path), skip_instance_cache=skip_instance_cache)
            assert cache.cat(prefix + "/a") == cache.cat_file(prefix + "/a") == expected
    assert other_cluster.read_count == 1


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_cache_separates_clusters_at_one_address(protocol, other_cluster, tmp_path):
    for other_cluster.content in b"first", b"second":
        filesystem = ChainstoreFileSystem(server_url=other_cluster.url, skip_instance_cache=True)
        assert fsspec.filesystem(protocol, fs=filesystem, cache_storage=str(tmp_path), skip_instance_cache=True).cat_file("lab/a") == other_cluster.content


def test_addresses_of_a_cluster_share_a_cache_key():
    url = os.environ["CHAINSTORE_URL"]
    assert ChainstoreFileSystem(server_url=url).get_cache_key() == ChainstoreFileSystem(server_url=url + "/.").get_cache_key()


@pytest.mark.parametrize("protocol", ["", "simplecache", "filecache"])
def test_parameters_have_the_names_of_fsspec(protocol, prefix, put_objects, tmp_path):
    put_objects(prefix, {"a": b"a"})
    filesystem, _ = open_wrapped(protocol, prefix)
    for name in prefix + "/a", f"{protocol or 'chainstore'}://{prefix}/a":
        assert filesystem.exists(path=name) and filesystem.isfile(path=name) and not filesystem.isdir(path=name)
        assert filesystem.info(path=name)["size"] == 1
        filesystem.get(rpath=name, lpath=str(tmp_path / "copy"))
        assert (tmp_path / "copy").read_bytes() == b"a"
        (tmp_path / "copy").unlink()
    assert filesystem.ls(path=prefix, detail=False) == [prefix + "/a"]
    filesystem.get_file(rpath=prefix + "/a", lpath=str(tmp_path / "copy"))
    assert (tmp_path / "copy").read_bytes() == b"a"


def test_zarr_creates_nothing(prefix):
    with pytest.raises(NotImplementedError, match="mode='r'"):
        zarr.open(f"chainstore://{prefix}/images.zarr")
    assert not fsspec.filesystem("chainstore").exists(prefix)


def test_wrappers_of_other_filesystems_are_unchanged(prefix):
    mapper = fsspec.get_mapper(f"simplecache::memory://{prefix}")
    mapper["a"] = b"a"
    assert "a" in mapper and mapper.getitems(["a"], on_error="omit") == {"a": b"a"}
    mapper.clear()
    assert list(mapper) == []


def test_invalid_options():
    for suffix in "/v1/objects", "/v1/objects/", "/v1/objects/lab1", "/?a", "/#a":
        with pytest.raises(ValueError, match="without /v1/objects"):
            ChainstoreFileSystem(server_url=os.environ["CHAINSTORE_URL"] + suffix)
    with pytest.raises(TypeError, match="allow_incomplete"):
        ChainstoreFileSystem(allow_incomplete="false")
    with pytest.raises(ValueError, match="slash"):
        ChainstoreFileSystem().glob("/lab1/*")


def test_changed_variable_selects_another_server(monkeypatch):
    first = fsspec.filesystem("chainstore")
    assert fsspec.filesystem("chainstore") is first
    monkeypatch.setenv("CHAINSTORE_URL", "http://127.0.0.1:1")
    assert fsspec.filesystem("chainstore").server_url == "http://127.0.0.1:1"


@pytest.fixture
def array_url(prefix, run_command, tmp_path):
    zarr.create_array(tmp_path / "array", data=numpy.arange(1, 65), chunks=(1,))
    run_command("put", "-r", "--assume-closed", tmp_path / "array", prefix)
    return f"chainstore://{prefix}"


@pytest.mark.parametrize("child_array", ["array", "open_array()", "numpy.arange(1, 65)"])
def test_zarr_after_fork(array_url, child_array):
    code = f"""
import gc, numpy, os, sys, zarr
open_array = lambda: zarr.open_array(sys.argv[1], mode="r")
array = open_array()
for _ in range(2):
    assert [array[index] for index in range(8)] == list(range(1, 9)) and array[:].tolist() == list(range(1, 65))
    if os.fork() == 0:
        assert {child_array}[32:].tolist() == list(range(33, 65))
        del array
        gc.collect()
        sys.exit()
    assert os.wait()[1] == 0
assert array[:].tolist() == list(range(1, 65))
"""
    subprocess.run([sys.executable, "-c", code, array_url], check=True, timeout=120)


@pytest.mark.filterwarnings("ignore:fs .* was not created with")
@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_zarr_through_a_cache(array_url, protocol):
    for _ in range(2):
        assert zarr.open_array(f"{protocol}::{array_url}", mode="r")[:].tolist() == list(range(1, 65))
    assert fsspec.filesystem("chainstore").isdir(array_url)
