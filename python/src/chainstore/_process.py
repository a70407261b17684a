"""Runs the chainstore binary as a child process, which does all routing and retrying.

A signal handler may call any method while another one is in progress. So no method waits for a lock that is not reentrant,
and a descriptor is closed only with the last reference to its file: Python repeats an interrupted system call with the same number.
"""

import functools
import io
import logging
import os
import pathlib
import re
import subprocess
import sys
import threading
import weakref

from ._callbacks import CallbackThread
from ._notifier import Notifier
from .errors import ERROR_TYPES, ChainstoreError

BINARY_PATH = pathlib.Path(__file__).with_name("bin") / ("chainstore.exe" if sys.platform == "win32" else "chainstore")
WARNING_PREFIX = "warning: "
# With this variable, the binary ignores SIGTERM, SIGINT and SIGHUP, and states its exit code on stderr (cmd/chainstore).
CHILD_VARIABLE = "CHAINSTORE_INTERNAL_CHILD"
EXIT_CODE_PATTERN = re.compile(r"exit code: (\d+)")

logger = logging.getLogger("chainstore")

# A command ends with its stdin, which a copy of the pipe in a forked process would keep open.
# fork_lock delays a fork until every new descriptor is in open_files, whose values close them.
fork_lock = threading.RLock()
open_files: weakref.WeakKeyDictionary[io.FileIO, "weakref.finalize[[int], io.FileIO]"] = weakref.WeakKeyDictionary()


def open_descriptor(descriptor: int, mode: str) -> io.FileIO:
    """Return a file whose descriptor is closed when the file is collected, and in a forked process."""
    file = io.FileIO(descriptor, mode, closefd=False)
    open_files[file] = weakref.finalize(file, os.close, descriptor)
    open_files[file].atexit = False  # type: ignore[misc]
    return file


def open_pipe() -> tuple[io.FileIO, io.FileIO]:
    read_descriptor, write_descriptor = os.pipe()
    return open_descriptor(read_descriptor, "r"), open_descriptor(write_descriptor, "w")


def close_inherited_files() -> None:
    try:
        for file, close_descriptor in list(open_files.items()):
            file.close()
            close_descriptor()
    finally:
        fork_lock.release()


if sys.platform != "win32":
    os.register_at_fork(before=fork_lock.acquire, after_in_parent=fork_lock.release, after_in_child=close_inherited_files)

# CLOSED_FILE replaces a file that a Command has released.
with io.FileIO(os.devnull, "r+") as CLOSED_FILE:
    pass


class Command:
    """A running command. It ends when stdin is closed, and so also when this process dies."""

    def __init__(self, arguments: list[str]) -> None:
        if not BINARY_PATH.exists():
            raise ChainstoreError(f"the binary {str(BINARY_PATH)!r} is missing; install the package with pip, without --editable")
        self.name = f"'chainstore {arguments[0]}'"
        self._owner_pid = os.getpid()
        # _error is final once _has_exited is true.
        self._exit_notifier = Notifier()
        self._has_exited = False
        self._error: ChainstoreError | None = ChainstoreError(f"the stderr of {self.name} could not be read")
        with fork_lock:
            (child_stdin, self.stdin), (self.stdout, child_stdout), (stderr, child_stderr) = open_pipe(), open_pipe(), open_pipe()
            self._null_file = open_descriptor(os.open(os.devnull, os.O_RDONLY), "r")
            # Its own session keeps the terminal from stopping the command.
            self._process = subprocess.Popen(
                [BINARY_PATH, *arguments], stdin=child_stdin, stdout=child_stdout, stderr=child_stderr, env={**os.environ, CHILD_VARIABLE: "1"},
                start_new_session=True, creationflags=getattr(subprocess, "CREATE_NEW_PROCESS_GROUP", 0),
            )
            for file in child_stdin, child_stdout, child_stderr:
                open_files[file]()
        self._logging_thread = CallbackThread("chainstore-logging")
        self._thread = threading.Thread(target=self._watch_process, args=[stderr], name="chainstore-stderr", daemon=True)
        self._thread.start()

    def _watch_process(self, stderr: io.FileIO) -> None:
        try:
            self._error = self._read_outcome(stderr)
        finally:
            self._logging_thread.stop()
            open_files[stderr]()
            self._has_exited = True
            self._exit_notifier.notify_all()

    def _read_outcome(self, stderr: io.FileIO) -> ChainstoreError | None:
        """Trust only the exit code that the command states. Popen reports 0 if SIGCHLD is ignored, or other code has reaped the process."""
        exit_code = None
        error_lines = []
        for encoded_line in stderr:
            line = encoded_line.decode(errors="replace").rstrip()
            if line.startswith(WARNING_PREFIX):
                self._logging_thread.call(functools.partial(logger.warning, "%s", line.removeprefix(WARNING_PREFIX)))
            elif match := EXIT_CODE_PATTERN.fullmatch(line):
                exit_code = int(match[1])
            else:
                error_lines.append(line)
        status = self._process.wait()
        message = "\n".join(error_lines)
        if exit_code is None:
            ending = f"was killed by signal {-status}" if status < 0 else "was killed or has crashed"
            return ChainstoreError(f"{self.name} {ending}: {message}".removesuffix(": "))
        return ERROR_TYPES.get(exit_code, ChainstoreError)(message) if exit_code else None

    @property
    def is_inherited(self) -> bool:
        """It is true in a forked process, where the files are closed."""
        return self._owner_pid != os.getpid()

    def check_owner(self) -> None:
        if self.is_inherited:
            raise RuntimeError(f"{self.name} belongs to the process that opened it before the fork; open another in process {os.getpid()}")

    def close_stdin(self) -> None:
        """Close the pipe at once. A write that is in progress keeps its descriptor, and fails with EBADF."""
        null_file, stdin = self._null_file, self.stdin
        if not stdin.closed:
            os.dup2(null_file.fileno(), stdin.fileno(), inheritable=False)
        self.stdin = self._null_file = CLOSED_FILE

    def kill(self) -> None:
        self._process.kill()

    def wait_for_exit(self) -> ChainstoreError | None:
        """Return the command's error, or None if it has stated its success."""
        self._exit_notifier.wait_until(lambda: self._has_exited)
        return self._error

    def finish(self) -> ChainstoreError | None:
        """Close stdin, wait for the exit and close the command. Return its error."""
        if self.is_inherited:
            return None
        # The garbage collector can finalize a reader in any thread.
        if (threading.get_ident() == self._thread.ident or self._logging_thread.is_current) and not self._has_exited:
            self.close_stdin()
            return None
        try:
            self.close_stdin()
            return self.wait_for_exit()
        finally:
            self.close()

    def close(self) -> None:
        """Kill the command unless it has ended, and release its pipes."""
        self.kill()
        self.close_stdin()
        self.wait_for_exit()
        self.stdout = CLOSED_FILE
