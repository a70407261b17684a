#!/usr/bin/env python3
"""After a restore, zarr over s3fs with its listing cache reads lost chunks as zeros, once they were listed.

--control mirrors the whole array before the restore, so that nothing is lost.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import zarr
from zarr_harness import URL, is_read_wrong, lose_recent_objects, run_main, update_mirror


def run_test(cluster):
    array = zarr.create_array(URL, shape=(8,), chunks=(1,), dtype="u2")
    array[:4] = 9
    update_mirror(cluster)
    array[4:] = 9
    lose_recent_objects(cluster)
    array = zarr.open_array(URL, mode="r")
    array.store.fs.invalidate_cache()
    print("stored chunks:", array.nchunks_initialized)
    return is_read_wrong("zarr", array)


if __name__ == "__main__":
    run_main(run_test, uses_listings_cache=True)
