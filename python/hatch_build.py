"""Builds the chainstore binary into the wheel. GOOS and GOARCH select another platform."""

import os
import pathlib
import shutil
import subprocess
import tempfile
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The binary is static, so it needs no C library.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux2014_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux2014_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
    "windows/amd64": "win_amd64",
}


class BinaryBuildHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        repository = pathlib.Path(self.root).parent
        if not shutil.which("go") or not (repository / "go.mod").exists():
            raise RuntimeError(f"building the wheel needs 'go' on PATH, and the chainstore repository in {str(repository)!r}")
        platform = "/".join(subprocess.check_output(["go", "env", "GOOS", "GOARCH"], cwd=repository, text=True).split())
        if platform not in PLATFORM_TAGS:
            raise RuntimeError(f"GOOS/GOARCH is {platform}, expected one of {', '.join(PLATFORM_TAGS)}")
        self.output_directory = tempfile.TemporaryDirectory()
        command = ["go", "build", "-ldflags=-s -w", "-o", self.output_directory.name, "./cmd/chainstore"]
        subprocess.run(command, cwd=repository, env={**os.environ, "CGO_ENABLED": "0"}, check=True)
        [binary] = pathlib.Path(self.output_directory.name).iterdir()
        build_data["force_include"][str(binary)] = f"chainstore/bin/{binary.name}"
        build_data.update(pure_python=False, tag=f"py3-none-{PLATFORM_TAGS[platform]}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.output_directory.cleanup()
