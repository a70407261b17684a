"""Times the installed Python package against the cluster of the CHAINSTORE_ variables, and checks what it reads. streams.sh runs it.

Usage: python_package.py frames FRAME_BYTES TOTAL_BYTES | filesystem
The case filesystem needs s3fs, the AWS_ variables of the same cluster, and its binary as BINARY.
"""

import functools
import os
import pathlib
import random
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from typing import Any

import fsspec
import numpy
from fsspec.asyn import AsyncFileSystem, sync

import chainstore


def get_cpu_seconds(who: int) -> float:
    usage = resource.getrusage(who)
    return usage.ru_utime + usage.ru_stime


def print_rate(name: str, frame_count: int, frame_bytes: int, function: Callable[[], None]) -> None:
    def read_clocks() -> list[float]:
        return [time.perf_counter(), get_cpu_seconds(resource.RUSAGE_SELF), get_cpu_seconds(resource.RUSAGE_CHILDREN)]

    start = read_clocks()
    function()
    seconds, python_seconds, child_seconds = (after - before for before, after in zip(start, read_clocks()))
    print(f"{name}: {frame_count / seconds:.0f} frames/s, {frame_count * frame_bytes / seconds / 1e6:.0f} MB/s in {seconds:.1f} s;",
          f"CPU per frame: Python {python_seconds / frame_count * 1e6:.1f} us, child {child_seconds / frame_count * 1e6:.1f} us", flush=True)


def measure_frames(frame_bytes: int, total_bytes: int) -> None:
    client, prefix, frame_count = chainstore.Client(), f"python/{uuid.uuid4().hex}", total_bytes // frame_bytes
    image = numpy.random.default_rng().integers(0, 1 << 63, frame_bytes // 8, dtype="<u8")

    def write_frames(prefix: str, **options: Any) -> None:
        with client.open_stream(prefix, **options) as stream:
            for number in range(frame_count):
                image[0] = image[-1] = number
                stream.write(image)

    def read_frames(**options: Any) -> None:
        for number, frame in zip(range(frame_count), client.read_frames(prefix, **options), strict=True):
            assert len(frame) == frame_bytes and frame[:8] == frame[-8:] == number.to_bytes(8, "little"), number
        assert frame == image.tobytes()

    print_rate("write", frame_count, frame_bytes, lambda: write_frames(prefix))
    print_rate("read", frame_count, frame_bytes, read_frames)
    if frame_bytes < 1 << 20:
        with tempfile.TemporaryDirectory() as directory:
            print_rate("read with a position", frame_count, frame_bytes, lambda: read_frames(position_file=f"{directory}/position"))
        print_rate("write with a callback", frame_count, frame_bytes, lambda: write_frames(prefix + "/callback", on_acknowledgment=lambda _: None))


def compare_calls(name: str, expected: object, calls: dict[str, Callable[[], object]]) -> None:
    """Alternate the calls, and omit the first round."""
    durations: dict[str, list[float]] = {label: [] for label in calls}
    for _ in range(8):
        for label, call in calls.items():
            start = time.perf_counter()
            actual = call()
            durations[label].append((time.perf_counter() - start) * 1000)
            assert actual == expected, label
    print(f"{name}:", "; ".join(f"{label} {statistics.median(values[1:]):.1f} ms (at most {max(values[1:]):.1f})" for label, values in durations.items()), flush=True)


def measure_filesystem() -> None:
    root, content = f"python/{uuid.uuid4().hex}", os.urandom(256 << 20)
    trees = {"flat": [f"flat/{index}" for index in range(800)], "nested": [f"nested/{index // 40}/{index // 4 % 10}/{index % 4}" for index in range(800)]}
    with tempfile.TemporaryDirectory() as directory:
        for name in [*trees["flat"], *trees["nested"], "large"]:
            pathlib.Path(directory, name).parent.mkdir(parents=True, exist_ok=True)
            pathlib.Path(directory, name).write_bytes(content if name == "large" else b"x")
        subprocess.run([os.environ["BINARY"], "put", "-r", "--assume-closed", directory, root], check=True, stdout=subprocess.DEVNULL)
    own, s3 = fsspec.filesystem("chainstore"), fsspec.filesystem("s3", use_listings_cache=False)

    def compare_method(name: str, expected: object, method: str, *arguments: Any) -> None:
        compare_calls(name, expected, {
            "chainstore": functools.partial(getattr(own, method), *arguments),
            "fsspec's generic method": functools.partial(sync, own.loop, getattr(AsyncFileSystem, "_" + method), own, *arguments),
            "s3fs": functools.partial(getattr(s3, method), *arguments),
        })

    for tree, names in trees.items():
        compare_method(f"find of 800 objects, {tree}", sorted(f"{root}/{name}" for name in names), "find", f"{root}/{tree}")
    for pattern, starts in {"scattered": random.sample(range(len(content) - 4096), 1000), "adjacent": list(range(0, 4096000, 4096))}.items():
        expected = [content[start : start + 4096] for start in starts]
        compare_method(f"cat_ranges of 1,000 times 4 KiB, {pattern}", expected, "cat_ranges", [f"{root}/large"] * 1000, starts, [start + 4096 for start in starts])


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["frames", frame_argument, total_argument]:
            measure_frames(int(frame_argument), int(total_argument))
        case ["filesystem"]:
            measure_filesystem()
        case _:
            sys.exit(__doc__)
