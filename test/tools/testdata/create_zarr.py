"""Write a zarr group to STORE_PATH, and each array's raw bytes to EXPECTED_DIRECTORY.

Usage: create_zarr.py STORE_PATH EXPECTED_DIRECTORY
"""

import sys
from pathlib import Path

import numpy
import zarr

SEED: int = 1
CHUNK_SHAPE: tuple[int, int] = (128, 128)


def create_group(store_path: Path, expected_directory: Path) -> None:
    values = numpy.random.default_rng(SEED).integers(1, 1 << 16, (512, 512), dtype="uint16")
    # zarr stores no object for an all-zero chunk, so a reader gets a true 404 for it.
    values[: CHUNK_SHAPE[0], : CHUNK_SHAPE[1]] = 0
    group = zarr.create_group(store_path)
    # A shard's index is read with a suffix range.
    for name, shards in (("chunked", None), ("sharded", (256, 256))):
        array = group.create_array(name, shape=values.shape, dtype=values.dtype, chunks=CHUNK_SHAPE, shards=shards)
        array[:] = values
        values.tofile(expected_directory / f"{name}.raw")


if __name__ == "__main__":
    create_group(Path(sys.argv[1]), Path(sys.argv[2]))
