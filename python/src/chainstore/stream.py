"""The stream writer, over 'chainstore stream --framed'."""

import atexit
import dataclasses
import errno
import functools
import io
import json
import threading
from collections.abc import Callable
from types import TracebackType
from typing import TYPE_CHECKING, Any, Self

from ._buffers import view_bytes
from ._callbacks import CallbackThread
from ._notifier import Notifier
from ._pipes import splice_pages
from ._process import Command
from .errors import ChainstoreError, InvalidArgumentError

if TYPE_CHECKING:
    from typing_extensions import Buffer

FRAME_HEADER_BYTES = 8
# Up to this size, copying a frame behind its header costs less than a second system call.
MAX_JOINED_BYTES = 32 << 10
ACKNOWLEDGMENT_BUFFER_BYTES = 64 << 10


@dataclasses.dataclass(frozen=True, slots=True)
class Receipt:
    """A stored range of a file, for Client.read_range."""

    file: str
    offset: int
    length: int
    checksum: str
    copies: int


@dataclasses.dataclass(frozen=True, slots=True)
class Acknowledgment:
    """The frame with this number, and every earlier one, is saved. The receipts hold its bytes in order."""

    frame: int
    receipts: tuple[Receipt, ...]


class Stream:
    """Stores frames in order. Create it with Client.open_stream. Threads may share it, but processes may not."""

    next_frame: int
    """The number of the next frame. It starts at 0, or where the spool's previous writer has stopped."""
    last_acknowledged_frame: int | None
    """The highest number of a frame that is saved, or None before the first acknowledgment."""
    window_bytes: int
    """The limit of the child process's memory for frames without a receipt."""

    def __init__(self, command: Command, on_acknowledgment: Callable[[Acknowledgment], object] | None) -> None:
        self._command = command
        self._on_acknowledgment = on_acknowledgment
        # _write_lock guards stdin, next_frame, _is_writing and _is_in_frame. It is reentrant for signal handlers.
        self._write_lock = threading.RLock()
        self._is_writing = False
        # _is_in_frame stays true after an interrupted write, since the next frame's bytes would complete that frame.
        self._is_in_frame = False
        # _progress signals a change of last_acknowledged_frame or _has_ended. _error is final once _has_ended is true.
        self._progress = Notifier()
        self._has_ended = False
        self._error: BaseException | None = None
        self.last_acknowledged_frame = None
        try:
            start_line = command.stdout.readline()
            if not start_line:
                raise command.wait_for_exit() or ChainstoreError(f"{command.name} has printed nothing")
        except BaseException:
            command.close()
            raise
        start = json.loads(start_line)
        self.next_frame = self._first_frame = start["next_frame"]
        self.window_bytes = start["window_bytes"]
        self._callback_thread = CallbackThread("chainstore-callbacks") if on_acknowledgment else None
        threading.Thread(target=self._watch_command, name="chainstore-acknowledgments", daemon=True).start()
        atexit.register(self.close)

    def write(self, frame: "Buffer") -> int:
        """Send the bytes of frame in row-major order, and return its number. The caller may then reuse the buffer.

        It blocks only while the window or the spool is full. The frame is not saved until it is acknowledged.
        """
        self._check_caller()
        data = view_bytes(frame)
        with self._write_lock:
            if self._is_writing:
                raise RuntimeError(f"a signal handler must not call write while it interrupts the write of frame {self.next_frame}")
            try:
                self._is_writing = True
                return self._write_frame(data)
            finally:
                self._is_writing = False

    def _write_frame(self, data: memoryview) -> int:
        stdin = self._command.stdin
        if self._error:
            raise self._error
        if stdin.closed:
            raise ValueError("the stream is closed")
        if self._is_in_frame:
            raise ValueError(f"the write of frame {self.next_frame} was interrupted; close the stream and open another")
        header = len(data).to_bytes(FRAME_HEADER_BYTES, "little")
        self._is_in_frame = True
        try:
            if len(data) <= MAX_JOINED_BYTES:
                send_bytes(stdin, header + data)
            else:
                send_bytes(stdin, header)
                send_bytes(stdin, splice_pages(stdin, data))
        except OSError as error:
            if error.errno == errno.EBADF and self._command.stdin.closed:
                raise ValueError(f"the stream was closed during the write of frame {self.next_frame}, which is not stored") from None
            # Windows reports a closed pipe as EINVAL. A signal handler can raise any other OSError.
            if error.errno not in (errno.EPIPE, errno.EINVAL):
                raise
            self._wait_for_end()
            raise self._error or error from None
        self.next_frame += 1
        self._is_in_frame = False
        return self.next_frame - 1

    def flush(self, timeout_seconds: float | None = None) -> None:
        """Wait until every frame that this stream has written is acknowledged. After a TimeoutError the stream continues."""
        self._check_caller()
        last_frame = self.next_frame - 1
        if not self._progress.wait_until(lambda: self._is_acknowledged(last_frame) or self._has_ended, timeout_seconds):
            raise TimeoutError(f"frame {last_frame} is not acknowledged after {timeout_seconds} s; last_acknowledged_frame is {self.last_acknowledged_frame}")
        self._check_acknowledgment(last_frame)

    def close(self) -> None:
        """Wait until every whole frame, also of the spool, is acknowledged, or raise the stream's error. An interruption abandons the rest, except for a first SystemExit.

        A signal handler may call it. If the handler returns to an unfinished write, that raises ValueError.
        """
        if self._command.is_inherited:
            return
        self._check_caller()
        try:
            self._drain_frames()
        except SystemExit:
            # A handler of SIGTERM has called sys.exit, which asks for an orderly end.
            self._drain_frames()
            raise
        finally:
            atexit.unregister(self.close)
            self._command.kill()
            self._wait_for_end()
            self._command.close()
        self._check_acknowledgment(self.next_frame - 1)
        # The command refuses the rest of an interrupted frame, for which write raises an exception.
        if self._error and not (self._is_in_frame and isinstance(self._error, InvalidArgumentError)):
            raise self._error

    def _drain_frames(self) -> None:
        with self._write_lock:
            self._command.close_stdin()
        self._wait_for_end()

    def _check_acknowledgment(self, frame_number: int) -> None:
        if not self._is_acknowledged(frame_number):
            raise self._error or ChainstoreError(f"{self._command.name} has ended before it acknowledged frame {frame_number}")

    def _is_acknowledged(self, frame_number: int) -> bool:
        """Return True also for a frame of an earlier writer."""
        return frame_number < self._first_frame or (self.last_acknowledged_frame is not None and self.last_acknowledged_frame >= frame_number)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        """Close the stream, so that an exception in the block loses none of the frames that it has written."""
        self.close()

    def _check_caller(self) -> None:
        self._command.check_owner()
        if self._callback_thread and self._callback_thread.is_current and not self._has_ended:
            raise RuntimeError("on_acknowledgment must not call write, flush or close, which wait for it")

    def _wait_for_end(self) -> None:
        self._progress.wait_until(lambda: self._has_ended)

    def _watch_command(self) -> None:
        try:
            self._read_acknowledgments()
            self._error = self._command.wait_for_exit()
        except BaseException as error:
            self._error = error
            self._command.kill()
        if self._callback_thread:
            self._callback_thread.stop()
        self._has_ended = True
        self._progress.notify_all()

    def _read_acknowledgments(self) -> None:
        """Parse only the last line of each read, unless on_acknowledgment needs all."""
        unparsed = b""
        while chunk := self._command.stdout.read(ACKNOWLEDGMENT_BUFFER_BYTES):
            lines, _, unparsed = (unparsed + chunk).rpartition(b"\n")
            if not lines:
                continue
            selected_lines = lines.replace(b"\n", b",") if self._on_acknowledgment else lines.rpartition(b"\n")[2]
            entries = json.loads(b"[" + selected_lines + b"]")
            if self._on_acknowledgment and self._callback_thread:
                self._callback_thread.call(functools.partial(report_acknowledgments, self._on_acknowledgment, entries))
            self.last_acknowledged_frame = entries[-1]["frame"]
            self._progress.notify_all()


def report_acknowledgments(on_acknowledgment: Callable[[Acknowledgment], object], entries: list[dict[str, Any]]) -> None:
    for entry in entries:
        on_acknowledgment(Acknowledgment(entry["frame"], tuple(Receipt(**receipt) for receipt in entry["receipts"])))


def send_bytes(pipe: io.FileIO, data: bytes | memoryview) -> None:
    while (sent_bytes := pipe.write(data)) < len(data):
        data = memoryview(data)[sent_bytes:]
