#!/usr/bin/env python3
"""After a restore that loses all of its metadata, an open one-dimensional array of format 2 reads its lost chunks as zeros over s3fs.

--control mirrors the whole array before the restore, so that nothing is lost.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import zarr
from zarr_harness import URL, is_read_wrong, lose_recent_objects, run_main, update_mirror


def run_test(cluster):
    update_mirror(cluster)
    array = zarr.create_array(URL, shape=(8,), chunks=(1,), dtype="u2", zarr_format=2)
    array[:] = 9
    lose_recent_objects(cluster)
    return is_read_wrong("zarr", array)


if __name__ == "__main__":
    run_main(run_test)
