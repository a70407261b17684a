"""The entry point, which turns each call into a command line."""

import dataclasses
import datetime
import os
from collections.abc import Callable, Mapping, Sequence
from typing import SupportsFloat

from ._process import Command
from .errors import ChainstoreError
from .reader import ObjectInfo, Reader, read_frame, read_object_info
from .stream import Acknowledgment, Stream

Path = str | os.PathLike[str]


@dataclasses.dataclass(frozen=True)
class Client:
    """The settings for one cluster. It holds no connection, so threads and processes may share it.

    A setting that is None comes from the command line's variable, such as CHAINSTORE_ENDPOINTS, or has its default (docs/cli.md).
    """

    endpoints: str | Sequence[str] | None = None
    """HOST:PORT of some servers."""
    _: dataclasses.KW_ONLY
    ca_file: Path | None = None
    token_file: Path | None = None
    cluster_id: str | None = None
    timeout_seconds: float | None = None
    """How long a request may make no progress. Streams and followers then log a warning, and go on."""

    def open_stream(
        self, prefix: str, *, on_acknowledgment: Callable[[Acknowledgment], object] | None = None, window_bytes: int | None = None,
        spool_directory: Path | None = None, spool_bytes: int | None = None, outage_timeout_seconds: float | None = None,
    ) -> Stream:
        """Start a writer of frames. The options are those of 'chainstore stream' (docs/streams.md).

        on_acknowledgment is called for each frame in order, in a thread of the stream. Its exception ends the stream.
        """
        flags = {
            "framed": True, "print-start": True, "window": window_bytes, "spool": spool_directory, "spool-size": spool_bytes,
            "outage-timeout": format_seconds("outage_timeout_seconds", outage_timeout_seconds),
        }
        return Stream(self._start_command("stream", flags, prefix), on_acknowledgment)

    def read_frames(
        self, prefix: str, *, follow: bool = False, position_file: Path | None = None,
        since: datetime.datetime | None = None, until: datetime.datetime | None = None, allow_incomplete: bool = False,
    ) -> Reader[bytes]:
        """Iterate over the frames and blobs of exactly that prefix, each once and in its writer's order. With follow, wait for new ones."""
        flags = {
            "framed": True, "confirm": True, "follow": follow, "position-file": position_file,
            "since": format_time("since", since), "until": format_time("until", until), "allow-incomplete": allow_incomplete,
        }
        return Reader(self._start_command("cat", flags, prefix), read_frame, is_following=follow, has_position=position_file is not None)

    def watch_objects(self, name_prefix: str, *, include: str | Sequence[str] = (), position_file: Path | None = None) -> Reader[ObjectInfo]:
        """Iterate over the objects below name_prefix in any order, and wait for new ones. include has patterns, as in 'chainstore sync'."""
        flags = {"recursive": True, "follow": True, "json": True, "confirm": True, "include": list_values(include), "position-file": position_file}
        return Reader(self._start_command("ls", flags, name_prefix), read_object_info, is_following=True, has_position=position_file is not None)

    def read_range(self, file: str, offset: int, length: int) -> bytes:
        """Return a range of the file that a receipt names. Each call starts a process. The fsspec filesystem reads ranges of objects."""
        command = self._start_command("read", {}, file, str(offset), str(length))
        try:
            data = command.stdout.readall()
            if error := command.wait_for_exit():
                raise error
            if len(data) != int(length):
                raise ChainstoreError(f"{command.name} has returned {len(data)} bytes, expected {length}")
            return data
        finally:
            command.close()

    def _start_command(self, name: str, flags: Mapping[str, object], *operands: str) -> Command:
        client_flags = {
            "endpoints": None if self.endpoints is None else ",".join(list_values(self.endpoints)),
            "ca-file": self.ca_file, "token-file": self.token_file, "cluster-id": self.cluster_id, "timeout": format_seconds("timeout_seconds", self.timeout_seconds),
        }
        arguments = [argument for flag, value in {**client_flags, **flags}.items() for argument in format_flag(flag, value)]
        return Command([name, *arguments, "--", *operands])


def list_values(values: str | Sequence[str]) -> list[str]:
    return [values] if isinstance(values, str) else list(values)


def format_flag(name: str, value: object) -> list[str]:
    if value is None or isinstance(value, bool):
        return [f"--{name}"] if value else []
    return [f"--{name}={format_value(item)}" for item in (value if isinstance(value, list) else [value])]


def format_value(value: object) -> str:
    if isinstance(value, os.PathLike | bytes):
        return os.fsdecode(value)
    return str(int(value) if isinstance(value, float) and value.is_integer() else value)


def format_seconds(name: str, seconds: float | None) -> str | None:
    if not isinstance(seconds, SupportsFloat | None):
        raise TypeError(f"{name} is {seconds!r}, expected a number")
    return None if seconds is None else f"{float(seconds):.9f}s"


def format_time(name: str, time: datetime.datetime | None) -> str | None:
    """A time without a zone is local, as elsewhere in Python."""
    if not isinstance(time, datetime.datetime | None):
        raise TypeError(f"{name} is {time!r}, expected a datetime.datetime")
    return None if time is None else time.astimezone(datetime.UTC).isoformat()
