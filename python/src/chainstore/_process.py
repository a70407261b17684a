"""Runs the chainstore binary as a child process, which does all routing and retrying."""

import io
import logging
import os
import pathlib
import subprocess
import sys
import threading
from typing import cast

from .errors import ERROR_TYPES, ChainstoreError

BINARY_PATH = pathlib.Path(__file__).with_name("bin") / ("chainstore.exe" if sys.platform == "win32" else "chainstore")
WARNING_PREFIX = "warning: "

logger = logging.getLogger("chainstore")

# A command ends with its stdin, which a copy of the pipe in a forked process would keep open.
# fork_lock guards running_commands, and delays a fork while pipes are opened or closed.
fork_lock = threading.RLock()
running_commands: set["Command"] = set()


class Command:
    """A running command. It ends when stdin is closed, and so also when this process dies."""

    def __init__(self, arguments: list[str]) -> None:
        if not BINARY_PATH.exists():
            raise ChainstoreError(f"the binary {str(BINARY_PATH)!r} is missing; install the package with pip, without --editable")
        self.name = f"'chainstore {arguments[0]}'"
        # is_inherited is true in a forked process, where the pipes are closed.
        self.is_inherited = False
        self._error_lines: list[str] = []
        with fork_lock:
            # Its own process group keeps Ctrl-C from ending the command before Python has handled it.
            self._process = subprocess.Popen(
                [BINARY_PATH, *arguments], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                start_new_session=True, creationflags=getattr(subprocess, "CREATE_NEW_PROCESS_GROUP", 0),
            )
            self.stdin, self.stdout, self._stderr = (cast(io.FileIO, pipe) for pipe in (self._process.stdin, self._process.stdout, self._process.stderr))
            running_commands.add(self)
        self._stderr_thread = threading.Thread(target=self._read_stderr, name="chainstore-stderr", daemon=True)
        self._stderr_thread.start()

    def _read_stderr(self) -> None:
        for encoded_line in self._stderr:
            line = encoded_line.decode(errors="replace").rstrip()
            if line.startswith(WARNING_PREFIX):
                logger.warning("%s", line.removeprefix(WARNING_PREFIX))
            else:
                self._error_lines.append(line)

    def check_owner(self) -> None:
        if self.is_inherited:
            raise RuntimeError(f"{self.name} belongs to the process that opened it before the fork; open another in process {os.getpid()}")

    def close_stdin(self) -> None:
        with fork_lock:
            self.stdin.close()

    def kill(self) -> None:
        self._process.kill()

    def wait_for_exit(self) -> ChainstoreError | None:
        """Return the command's error, or None if it has succeeded."""
        exit_code = self._process.wait()
        self._stderr_thread.join()
        if exit_code == 0:
            return None
        message = "\n".join(self._error_lines)
        # A crash of the Go runtime exits with 2 too, but has no line that starts with the words of that code.
        error_type = ERROR_TYPES.get(exit_code, ChainstoreError)
        if any(line.startswith(error_type.code.replace("_", " ")) for line in self._error_lines):
            return error_type(message)
        ending = f"was killed by signal {-exit_code}" if exit_code < 0 else f"exited with {exit_code}"
        return ChainstoreError(f"{self.name} {ending}: {message}".removesuffix(": "))

    def finish(self) -> ChainstoreError | None:
        """Close stdin, wait for the exit and close the command. Return its error."""
        if self.is_inherited:
            return None
        try:
            self.close_stdin()
            return self.wait_for_exit()
        finally:
            self.close()

    def close(self) -> None:
        """Kill the command unless it has ended, and close its pipes."""
        self.kill()
        self.wait_for_exit()
        self._close_pipes()

    def _close_pipes(self) -> None:
        with fork_lock:
            for pipe in self.stdin, self.stdout, self._stderr:
                pipe.close()
            running_commands.discard(self)

    def disown(self) -> None:
        self.is_inherited = True
        self._process.returncode = 0  # Otherwise Popen warns that it is still running.
        self._close_pipes()


def disown_commands() -> None:
    for command in list(running_commands):
        command.disown()
    fork_lock.release()


if sys.platform != "win32":
    os.register_at_fork(before=fork_lock.acquire, after_in_parent=fork_lock.release, after_in_child=disown_commands)
