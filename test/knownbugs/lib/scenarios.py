"""Runs cases of `chainstore scenario` and of diskbench, and turns a verdict into a script's exit status."""
import json
import os
import subprocess
import sys
import tempfile
import traceback
from typing import Any, Callable

from harness import BINARY

LIMIT_SECONDS = 15


def has_late_appends(binary: str, *arguments: str) -> bool:
    """Report whether the case broke P5 or had an append over LIMIT_SECONDS. Raise if it was skipped or failed otherwise."""
    with tempfile.TemporaryDirectory() as directory:
        result = subprocess.run([binary, "scenario", *arguments, "--json", "--quiet", "--dir", directory], stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    figures = {figure["name"]: figure["value"] for figure in report["figures"]}
    failure = report.get("failure", "")
    print(f"expected: no violation of P5, and slowest_append_s <= {LIMIT_SECONDS}")
    print(f"got:      {figures} {failure[:300]}")
    is_late = "\nP5: " in failure or figures.get("slowest_append_s", 0) > LIMIT_SECONDS
    if not is_late and (failure or "skipped" in report):
        raise RuntimeError(f"scenario {arguments} has no verdict: {failure or report['skipped']}")
    return is_late


def run_diskbench(*arguments: str) -> list[dict[str, Any]]:
    """Return the figures of each step."""
    output = subprocess.check_output(["go", "-C", os.environ["CHAINSTORE_SOURCE"], "run", "./benchmarks/diskbench", "-binary", BINARY, *arguments])
    return [json.loads(line) for line in output.splitlines()]


def is_late_step(step: dict[str, Any]) -> bool:
    """Report whether an append failed or took over LIMIT_SECONDS in a step of diskbench."""
    print(f"expected: no append fails or takes over {LIMIT_SECONDS} s")
    print("got:     ", *(f"{name}={step[name]}" for name in ("case", "step", "max_ms", "p99_ms", "failed_appends", "max_unarchived_bytes")))
    return step["max_ms"] > 1000 * LIMIT_SECONDS or step["failed_appends"] > 0


def run_script(run_scenario: Callable[[], bool]) -> None:
    try:
        sys.exit(int(run_scenario()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
