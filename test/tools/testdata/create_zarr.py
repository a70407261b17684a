"""Write a zarr group to STORE_PATH, and each array's raw bytes to EXPECTED_DIRECTORY.

A copy with consolidated metadata is written beside it, as consolidated.zarr.

Usage: create_zarr.py STORE_PATH EXPECTED_DIRECTORY
"""

import shutil
import sys
from pathlib import Path

import numpy
import zarr

SEED: int = 1
CHUNK_SHAPE: tuple[int, int] = (128, 128)
# As part of a URL, "well%41" would select the array "wellA".
ESCAPED_NAMES: tuple[str, ...] = ("well#1", "well?2", "well%41", "wellA", "well 100%")


def create_group(store_path: Path, expected_directory: Path) -> None:
    values = numpy.random.default_rng(SEED).integers(1, 1 << 16, (512, 512), dtype="uint16")
    # zarr stores no object for an all-zero chunk, so a reader gets a true 404 for it.
    values[: CHUNK_SHAPE[0], : CHUNK_SHAPE[1]] = 0
    group = zarr.create_group(store_path)
    # A shard's index is read with a suffix range.
    for name, shards in (("chunked", None), ("sharded", (256, 256)), *((name, None) for name in ESCAPED_NAMES)):
        array = group.create_array(name, shape=values.shape, dtype=values.dtype, chunks=CHUNK_SHAPE, shards=shards)
        values = values * numpy.uint16(3)  # No two arrays are equal.
        array[:] = values
        values.tofile(expected_directory / f"{name}.raw")
    # With consolidated metadata a reader finds the arrays without a listing.
    consolidated_path = shutil.copytree(store_path, store_path.with_name("consolidated.zarr"))
    zarr.consolidate_metadata(consolidated_path)


if __name__ == "__main__":
    create_group(Path(sys.argv[1]), Path(sys.argv[2]))
