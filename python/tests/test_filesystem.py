"""test/tools/testdata/check_fsspec.py checks the other methods."""

import multiprocessing
import os
import random

import aiohttp
import fsspec
import numpy
import pytest
from fsspec.asyn import AsyncFileSystem, sync

from chainstore._ranges import parse_partial_content
from chainstore.filesystem import ChainstoreFileSystem

TREE = {name: name.encode() for name in ["top", "a/x", "a/b/c/deep", "a/b/y", "a b/é#?%41", "d[1]/f"]}


def create_counting_filesystem():
    async def count_request(*arguments):
        requests.append(arguments)

    requests = []
    trace = aiohttp.TraceConfig()
    trace.on_request_start.append(count_request)
    return fsspec.filesystem("chainstore", skip_instance_cache=True, client_kwargs={"trace_configs": [trace]}), requests


def test_urls_and_options(prefix, put_objects, tmp_path, monkeypatch):
    put_objects(prefix, TREE)
    options = {}
    for option, variable in {"server_url": "CHAINSTORE_URL", "ca_file": "CHAINSTORE_CA_FILE", "token_file": "CHAINSTORE_TOKEN_FILE"}.items():
        options[option] = os.environ.get(variable)
        monkeypatch.delenv(variable, raising=False)
    with pytest.raises(ValueError, match="CHAINSTORE_URL"):
        ChainstoreFileSystem(skip_instance_cache=True)
    url = f"chainstore://{prefix}"
    with fsspec.open(f"{url}/a b/é#?%41", **options) as file:
        assert file.read() == TREE["a b/é#?%41"]
    with fsspec.open(f"simplecache::{url}/top", chainstore=options) as file:
        assert file.read() == b"top"
    assert dict(fsspec.get_mapper(url, **options)) == TREE
    filesystem = fsspec.filesystem("chainstore", **options)
    assert filesystem.info(f"{url}/top") == {"name": f"{prefix}/top", "size": 3, "type": "file"}
    assert filesystem.ls(f"{url}/a", detail=False) == filesystem.glob(f"{url}/a/*") == [f"{prefix}/a/b", f"{prefix}/a/x"]
    filesystem.get(f"{url}/a/b", str(tmp_path / "copy"), recursive=True)
    assert (tmp_path / "copy/c/deep").read_bytes() == b"a/b/c/deep"


@pytest.mark.parametrize("has_recursive_listing", [True, False])
def test_find_equals_the_generic_one(prefix, put_objects, has_recursive_listing):
    put_objects(prefix, TREE)
    filesystem, requests = create_counting_filesystem()
    if not has_recursive_listing:
        filesystem._list_directory = lambda name, is_recursive=False: ChainstoreFileSystem._list_directory(filesystem, name)
    assert filesystem.find(prefix) == sorted(f"{prefix}/{name}" for name in TREE)
    assert len(requests) == (1 if has_recursive_listing else 6)
    for suffix in "", "/a", "/a/b/c", "/top", "/to", "/d[1]":
        for options in [{"maxdepth": maxdepth, "withdirs": withdirs} for maxdepth in (None, 1, 2, 3) for withdirs in (False, True)]:
            expected = sync(filesystem.loop, AsyncFileSystem._find, filesystem, prefix + suffix, **options)
            assert filesystem.find(prefix + suffix, **options) == expected, (suffix, options)
            assert filesystem.find(prefix + suffix, detail=True, **options) == {name: filesystem.info(name) for name in expected}


def test_cat_ranges_equal_slices(prefix, put_objects):
    generator = random.Random(1)
    contents = {"large": generator.randbytes(10 << 20), "small": b"\r\n--boundary\r\n" * 9, "empty": b""}
    put_objects(prefix, contents)
    filesystem, requests = create_counting_filesystem()
    for round_index in range(30):
        ranges = []
        for name in generator.choices(list(contents), k=generator.choice([1, 2, 300])):
            size = len(contents[name])
            start = generator.randrange(-size - 9 if round_index % 2 else 0, size + 9)
            end = start + generator.choice([-1, 0, 1, 4096, 100_000])
            ranges.append((name, *generator.choices([(start, end), (None, end), (start, None)], [300, 1, 1])[0]))
        names, starts, ends = zip(*ranges)
        actual = filesystem.cat_ranges([f"{prefix}/{name}" for name in names], starts, ends, max_gap=generator.choice([None, 0]), batch_size=generator.choice([None, 1]), on_error="raise")
        assert actual == [contents[name][start:end] for name, start, end in ranges], round_index

    requests.clear()
    starts = numpy.arange(0, 10 << 20, 20 << 10)
    assert filesystem.cat_ranges([f"{prefix}/large"] * len(starts), starts, starts + 10) == [contents["large"][start : start + 10] for start in starts]
    assert len(requests) == 32

    names = [f"{prefix}/absent", f"{prefix}/small", prefix]
    assert list(map(type, filesystem.cat_ranges(names, 0, 2))) == [FileNotFoundError, bytes, IsADirectoryError]
    with pytest.raises(FileNotFoundError):
        filesystem.cat_ranges(names[:2], 0, 2, on_error="raise")


@pytest.mark.parametrize("seed", range(5))
def test_truncated_or_incomplete_response_is_refused(seed):
    content = bytes(random.Random(seed).choices(b"\r\n-B", k=40))
    spans = [(0, 9), (12, 20), (30, 50), (60, 70)]
    parts = [b"--B\r\nContent-Range: bytes %d-%d/40\r\nContent-Type: a/b\r\n\r\n%s" % (start, min(end, 40) - 1, content[start:end]) for start, end in spans[:3]]
    body = b"\r\n".join(parts)
    assert parse_partial_content(spans, None, body + b"\r\n--B--\r\n") == [content[start:end] for start, end in spans]
    for content_range, damaged in [(None, body[:length]) for length in range(len(body))] + [(None, parts[0] + b"\r\n" + parts[2]), ("bytes 0-8/40", content[:9]), ("bytes 0-39/40", content)]:
        with pytest.raises(aiohttp.ClientPayloadError):
            parse_partial_content(spans, content_range, damaged)


def test_filesystem_survives_fork(prefix, put_objects):
    def check_read():
        assert filesystem.cat_file(f"{prefix}/top") == b"top"

    put_objects(prefix, TREE)
    filesystem = fsspec.filesystem("chainstore")
    check_read()
    worker = multiprocessing.get_context("fork").Process(target=check_read)
    worker.start()
    worker.join()
    assert worker.exitcode == 0
    check_read()
