#!/usr/bin/env python3
"""After a restore that loses a whole array, a writer resumes with mode="a". The lost chunks then read as zeros over S3.

--control mirrors the whole array before the restore, so that nothing is lost.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import zarr
from zarr_harness import URL, is_read_wrong, lose_recent_objects, run_main, update_mirror


def run_test(cluster):
    update_mirror(cluster)
    zarr.open_array(URL, mode="a", shape=(8,), chunks=(1,), dtype="u2")[:4] = 9
    lose_recent_objects(cluster)
    zarr.open_array(URL, mode="a", shape=(8,), chunks=(1,), dtype="u2")[4:] = 9
    return is_read_wrong("zarr", zarr.open_array(URL, mode="r"))


if __name__ == "__main__":
    run_main(run_test)
