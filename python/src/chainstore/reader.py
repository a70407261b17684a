"""Iterators over frames and new objects, over 'chainstore cat --framed' and 'chainstore ls --follow'."""

import dataclasses
import datetime
import errno
import io
import json
import weakref
from collections.abc import Callable, Iterator
from types import TracebackType
from typing import Self, TypeVar

from ._process import Command
from .errors import ChainstoreError
from .stream import FRAME_HEADER_BYTES

READ_BUFFER_BYTES = 64 << 10

Item = TypeVar("Item")


@dataclasses.dataclass(frozen=True, slots=True)
class ObjectInfo:
    """A stored object. One whose record is unreadable has only a name."""

    name: str
    size: int | None
    sha256: str | None
    """It is None also for an object that v0.2 or an earlier release stored."""
    time: datetime.datetime | None
    """When the upload ended, by the uploader's clock."""


def read_frame(output: io.BufferedReader) -> tuple[bytes, int] | None:
    """Return the next frame and its size in output, or None if output ends before the frame does."""
    header = output.read(FRAME_HEADER_BYTES)
    if len(header) < FRAME_HEADER_BYTES:
        return None
    frame_bytes = int.from_bytes(header, "little")
    frame = output.read(frame_bytes)
    return (frame, FRAME_HEADER_BYTES + frame_bytes) if len(frame) == frame_bytes else None


def read_object_info(output: io.BufferedReader) -> tuple[ObjectInfo, int] | None:
    """Return the next object and its size in output, or None if output ends before its line does."""
    line = output.readline()
    if not line.endswith(b"\n"):
        return None
    entry = json.loads(line)
    time = datetime.datetime.fromisoformat(entry["time"]) if "time" in entry else None
    return ObjectInfo(entry["name"], None if entry.get("unreadable") else entry["size"], entry.get("sha256"), time), len(line)


class Reader(Iterator[Item]):
    """An iterator and a context manager. Create it with Client.read_frames or Client.watch_objects.

    An item enters the position file when the next one is requested, or when the with block ends without an exception.
    Only one thread may iterate.
    """

    def __init__(self, command: Command, read_item: Callable[[io.BufferedReader], tuple[Item, int] | None], *, is_following: bool, has_position: bool) -> None:
        self._command = command
        self._read_item = read_item
        self._is_following = is_following
        self._has_position = has_position
        # _output is None after close. A read that is in progress keeps the pipe open.
        self._output: io.BufferedReader | None = io.BufferedReader(command.stdout, READ_BUFFER_BYTES)
        # _returned_bytes is the end, in the command's output, of the last item that the caller has got.
        self._returned_bytes = 0
        # It runs once: in close, when the reader is collected, or at the exit.
        self._finish_command = weakref.finalize(self, command.finish)
        # _has_failed is true after an exception, which may have consumed part of an item.
        self._has_failed = False

    def __next__(self) -> Item:
        self._command.check_owner()
        if self._has_failed:
            raise ValueError("the reader has failed or was interrupted; open another")
        self._has_failed = True
        self._confirm_items()
        output = self._output
        result = self._read_item(output) if output else None
        was_closed = not self._finish_command.alive
        if result is None or was_closed:
            del output
            self.close()
            if self._is_following and not was_closed:
                raise ChainstoreError(f"{self._command.name} has ended although it follows")
            self._has_failed = False
            raise StopIteration
        self._returned_bytes += result[1]
        self._has_failed = False
        return result[0]

    def _confirm_items(self) -> None:
        stdin = self._command.stdin
        if not self._has_position or stdin.closed:
            return
        try:
            stdin.write(b"%d\n" % self._returned_bytes)
        except OSError as error:
            # The next read or close reports why the command has ended. EBADF follows a concurrent close.
            if error.errno not in (errno.EPIPE, errno.EINVAL, errno.EBADF):
                raise

    def close(self) -> None:
        """Save the position, without the last item that was returned, and end the iteration. Any thread or signal handler may call it."""
        try:
            error = self._finish_command()
        finally:
            self._output = None
        if error:
            raise error

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        if error is None and not self._has_failed:
            self._confirm_items()
        self.close()
