"""The steps of TestToolsAfterAWaiver. The arrays lose their chunks from index 4 on.

Usage: check_waiver.py FUNCTION NAME [ARGUMENT]
"""

import sys

import chainstore
import fsspec
import numpy
import pytest
import zarr

LAYOUTS = {"v3": {}, "v2": {"zarr_format": 2}, "sharded": {"shards": (2,)}, "dotted": {"chunk_key_encoding": {"name": "default", "separator": "."}}}


def create_arrays(name):
    for layout, options in LAYOUTS.items():
        zarr.create_array(f"s3://lab/{name}/{layout}", shape=(8,), chunks=(1,), dtype="u2", **options)


def write_chunks(name, start):
    for layout in LAYOUTS:
        zarr.open_array(f"s3://lab/{name}/{layout}", mode="r+")[int(start) : int(start) + 4] = 7


def create_lost_metadata(name):
    """These objects are lost: a whole array, and the metadata of arrays whose first chunks remain."""
    zarr.create_array(f"s3://lab/{name}-whole/images", shape=(8,), chunks=(1,), dtype="u2")[:] = 7
    for layout, options in LAYOUTS.items():
        zarr.create_array(f"s3://lab/{name}-resumed/{layout}", shape=(8,), chunks=(1,), dtype="u2", **options)
    write_chunks(name + "-resumed", 4)


def check_lost_metadata(name):
    """New metadata, of a group above an array or of the array itself, makes no lost chunk absent."""
    zarr.open_group(f"s3://lab/{name}-whole", mode="a")
    with pytest.raises(OSError, match="Conflict"):
        fsspec.filesystem("s3").cat_file(f"lab/{name}-whole/images/c/0")
    for layout, options in LAYOUTS.items():
        array = zarr.create_array(f"s3://lab/{name}-resumed/{layout}", shape=(8,), chunks=(1,), dtype="u2", **options)
        assert array[:4].tolist() == [7] * 4
        with pytest.raises(OSError, match="Conflict"):
            print(layout, array[:])


def write_first_chunks(name):
    write_chunks(name, 0)
    write_chunks(name + "-resumed", 0)


def write_last_chunks(name):
    write_chunks(name, 4)
    create_lost_metadata(name)


def check_lost_chunks(name):
    check_lost_metadata(name)
    for layout in LAYOUTS:
        array = zarr.open_array(f"s3://lab/{name}/{layout}", mode="r")
        assert array[:4].tolist() == [7] * 4
        for selection in slice(None), 7, 6:
            # This lists the chunks, and a cached listing would answer for the server.
            assert selection != 6 or array.nchunks_initialized == 4
            with pytest.raises(OSError, match="Conflict|lost together with their names"):
                print("s3", layout, array[selection])
        url = f"chainstore://lab/{name}/{layout}"
        assert zarr.open_array(url, mode="r", storage_options={"allow_incomplete": True})[:].tolist() == [7] * 4 + [0] * 4
        with pytest.raises(chainstore.DataLostError):
            print("chainstore", layout, zarr.open_array(url, mode="r")[:])
    root = f"lab/{name}/v3"
    s3 = fsspec.filesystem("s3")
    assert s3.info(root + "/c")["type"] == "directory" and not s3.exists("lab/2027")
    array = zarr.open_array("chainstore://" + root, mode="r", zarr_format=3)
    assert array[:4].tolist() == [7] * 4
    with pytest.raises(chainstore.DataLostError):
        array[:]
    for wrapper in "", "simplecache::", "filecache::":
        filesystem, _ = fsspec.url_to_fs(f"{wrapper}chainstore://{root}")
        assert filesystem.cat_file(root + "/c/0")
        for method in "exists", "isfile", "isdir", "info", "open", "cat_file":
            with pytest.raises(chainstore.DataLostError):
                getattr(filesystem, method)(root + "/c/7")
        for call in filesystem.ls, filesystem.find, lambda root: filesystem.glob(root + "/*"), lambda root: list(filesystem.walk(root)):
            with pytest.raises(chainstore.DataLostError):
                call(root)
        with pytest.raises(chainstore.DataLostError):
            fsspec.get_mapper(f"{wrapper}chainstore://{root}").getitems(["c/0", "c/7"], on_error="omit")
    incomplete = fsspec.filesystem("chainstore", allow_incomplete=True)
    assert len(incomplete.find(root + "/c")) == 4 and not incomplete.exists(root + "/c/7")


def repair_array(name):
    zarr.open_array(f"s3://lab/{name}/sharded", mode="r+")[:] = 7
    assert zarr.open_array(f"s3://lab/{name}/sharded", mode="r")[:].tolist() == [7] * 8


def check_new_arrays(name):
    """zarr reads a chunk before it writes a part of it, and leaves other chunks absent."""
    expected = numpy.zeros((8, 8), "u2")
    expected[:3, :3] = 7
    for layout, options in {**LAYOUTS, "sharded": {"shards": (4, 4)}, "0": {"zarr_format": 2, "chunk_key_encoding": {"name": "v2", "separator": "/"}}}.items():
        url = f"s3://lab/{name}/{layout}"
        zarr.create_array(url, shape=(8, 8), chunks=(2, 2), dtype="u2", **options)[:3, :3] = 7
        assert (zarr.open_array(url, mode="r")[:] == expected).all()
    # OME-Zarr numbers its nodes, and zarr asks for the node's own name before it creates one with these modes.
    for zarr_format, mode in (2, "w"), (2, "w-"), (3, "w"), (3, "w-"):
        root = f"s3://lab/{name}-{zarr_format}{mode}.zarr"
        zarr.open_group(root + "/0", mode=mode, zarr_format=zarr_format, attributes={"scale": float("nan")})
        zarr.open_array(root + "/0/1", mode=mode, zarr_format=zarr_format, shape=(8, 8), chunks=(2, 2), dtype="u2")[:3, :3] = 7
        assert (zarr.open_array(root + "/0/1", mode="r")[:] == expected).all()


globals()[sys.argv[1]](*sys.argv[2:])
