"""Times boto3 and fsspec against the server that interfaces.sh has started, and checks every result."""

import filecmp
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path

import boto3
import fsspec


def measure_seconds(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return time.perf_counter() - start


def measure_boto3(source: Path) -> str:
    s3 = boto3.client("s3")
    megabytes = source.stat().st_size / 1e6
    copy = source.with_suffix(".copy")
    key = f"boto3-{time.time_ns()}"
    upload_seconds = measure_seconds(lambda: s3.upload_file(str(source), "bench", key))
    download_seconds = measure_seconds(lambda: s3.download_file("bench", key, str(copy)))
    assert filecmp.cmp(source, copy, shallow=False)
    copy.unlink()
    return f"boto3 upload {megabytes / upload_seconds:.0f}MB/s download {megabytes / download_seconds:.0f}MB/s"


def measure_fsspec(protocol: str, files: dict[str, bytes]) -> str:
    filesystem = fsspec.filesystem(protocol, use_listings_cache=False)
    filesystem.cat_file(next(iter(files)))
    results: list[object] = []
    find_seconds = measure_seconds(lambda: results.append(sorted(filesystem.find("bench/tree"))))
    cat_seconds = measure_seconds(lambda: results.append(filesystem.cat(list(files))))
    assert results == [sorted(files), files]
    return f"fsspec {protocol} find {find_seconds * 1000:.0f}ms cat {cat_seconds * 1000:.0f}ms"


def main() -> None:
    print(measure_boto3(Path(sys.argv[1])))
    files = {f"bench/tree/{index % 20}/{index % 200}/{index}": b"%d," % index * 1000 for index in range(800)}
    fsspec.filesystem("s3").pipe(files)
    print(measure_fsspec("s3", files))
    if "CHAINSTORE_URL" in os.environ:
        fsspec.register_implementation("chainstore", "chainstore.filesystem.ChainstoreFileSystem", clobber=True)
        print(measure_fsspec("chainstore", files))


main()
