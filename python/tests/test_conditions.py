"""Every public call beside forks, threads and signals. Each case runs this file as a program, since it changes the whole process."""

import atexit
import concurrent.futures
import contextlib
import gc
import itertools
import logging
import os
import pathlib
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid

import fsspec
import pytest

import chainstore
from chainstore._process import BINARY_PATH

FRAMES = [b"small", b"", bytes(range(256)) * 12_000]
TIMEOUT_SECONDS = 240


def run_calls(root, after_start=lambda: None):
    """Check the result of each call, and of its failure. after_start runs once each command is at work."""
    client, prefix, acknowledgments = chainstore.Client(), f"{root}/{uuid.uuid4().hex}", []
    with client.open_stream(prefix, on_acknowledgment=acknowledgments.append) as stream:
        stream.write(FRAMES[0])
        after_start()
        stream.flush()
        for frame in FRAMES[1:]:
            stream.write(frame)
        after_start()
    assert stream.last_acknowledged_frame == 2
    receipt = acknowledgments[0].receipts[0]
    assert client.read_range(receipt.file, receipt.offset, receipt.length) == FRAMES[0]
    for follow in False, True:
        with tempfile.TemporaryDirectory() as directory:
            with client.read_frames(prefix, follow=follow, position_file=directory + "/position") as frames:
                assert next(frames) == FRAMES[0]
                after_start()
                assert list(itertools.islice(frames, 2)) == FRAMES[1:]
            assert list(client.read_frames(prefix, position_file=directory + "/position")) == []
    with client.watch_objects(root + "/") as objects:
        first_name = next(objects).name
        after_start()
        assert {first_name, next(objects).name} == {root + "/a", root + "/b"}
    filesystem = fsspec.filesystem("chainstore")
    for name in "a", "b":
        assert filesystem.cat_file(f"{root}/{name}") == name.encode()
        after_start()
    assert not filesystem.exists(root + "/absent")

    with pytest.raises(chainstore.UnwrittenError):
        client.read_range(receipt.file, 1 << 40, 1)
    with tempfile.TemporaryDirectory() as directory, pytest.raises(chainstore.TooLargeError):
        with client.open_stream(prefix, spool_directory=directory + "/spool", spool_bytes=1 << 20) as stream:
            stream.write(FRAMES[2])
    with pytest.raises(chainstore.InvalidArgumentError):
        next(client.watch_objects(root + "/", include="["))
    # A socket that is bound and does not listen refuses every connection.
    with socket.socket() as refusing_socket, pytest.raises(chainstore.UnavailableError):
        refusing_socket.bind(("127.0.0.1", 0))
        list(chainstore.Client("127.0.0.1:%d" % refusing_socket.getsockname()[1], timeout_seconds=0.2).read_frames(prefix))
    with pytest.raises(chainstore.ChainstoreError, match="killed"), client.read_frames(prefix) as frames:
        frames._command.kill()
        list(frames)
    with pytest.raises(chainstore.ChainstoreError, match="killed"), client.open_stream(prefix) as stream:
        stream._command.kill()


def run_forked(function):
    """The child collects its garbage, and exits through the interpreter."""
    if (pid := os.fork()) == 0:
        function()
        gc.collect()
        sys.exit()
    assert os.waitpid(pid, 0)[1] == 0


def check_fork(root):
    # The child must not delete the parent's temporary directories at its exit.
    tempfile.TemporaryDirectory._cleanup = tempfile.TemporaryDirectory.cleanup = lambda *_, **__: None
    run_calls(root, lambda: run_forked(lambda: None))
    run_forked(lambda: run_calls(root))
    run_calls(root)


def check_threads(root):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(run_calls, [root] * 4))


def check_fork_beside_threads(root):
    """Each child lives until the end, so a pipe that it kept would block a call."""
    read_descriptor, write_descriptor = os.pipe()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        futures = [pool.submit(run_calls, root) for _ in range(2)]
        for _ in range(30):
            if os.fork() == 0:
                os.close(write_descriptor)
                os.read(read_descriptor, 1)
                os._exit(0)
            concurrent.futures.wait(futures, 0.02)
        for future in futures:
            future.result()


def check_ignored_sigchld(root):
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    run_calls(root)


def check_signals_to_every_process(root):
    def send_signals():
        child_pids = pathlib.Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
        for pid, signal_number in itertools.product([os.getpid(), *child_pids], signal_numbers):
            os.kill(int(pid), signal_number)

    signal_numbers = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
    for signal_number in signal_numbers:
        signal.signal(signal_number, lambda *_: None)
    run_calls(root, send_signals)


def check_calls_in_a_signal_handler(root):
    results = []
    signal.signal(signal.SIGTERM, lambda *_: results.append(run_calls(root)))
    run_calls(root, lambda: results or signal.raise_signal(signal.SIGTERM))
    assert results


@contextlib.contextmanager
def interrupt_call(is_waiting, handler):
    """Call handler once, in a signal that arrives while is_waiting is true. Then take the descriptors that it has released."""

    def handle_signal(*_):
        if is_waiting() and not calls:
            calls.append(True)
            handler()
            files.extend(tempfile.TemporaryFile() for _ in range(8))

    def send_signals():
        while not has_ended.wait(0.01):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)

    calls, files, has_ended = [], [], threading.Event()
    signal.signal(signal.SIGTERM, handle_signal)
    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
    assert calls and all(os.fstat(file.fileno()).st_size == 0 for file in files)


def check_close_in_a_signal_handler(root):
    def close_stream():
        stream._command._process.send_signal(signal.SIGCONT)
        stream.flush()
        stream.close()
        assert stream.last_acknowledged_frame == 0

    def refuse_write_and_close():
        with pytest.raises(RuntimeError, match="signal handler"):
            stream.write(b"reentrant")
        close_stream()

    client = chainstore.Client()
    for call in "write", "flush", "close":
        with client.open_stream(f"{root}/{call}") as stream:
            stream._command._process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, stream._command._process.pid, os.WSTOPPED)
            stream.write(b"whole")
            if call == "write":
                with interrupt_call(lambda: stream._is_in_frame, refuse_write_and_close), pytest.raises(ValueError, match="closed during the write of frame 1"):
                    stream.write(bytes(8 << 20))
            else:
                with interrupt_call(lambda: stream._progress._waiters, close_stream):
                    getattr(stream, call)()
        assert list(client.read_frames(f"{root}/{call}")) == [b"whole"]
    for open_reader, item_count in (lambda: client.read_frames(root + "/write", follow=True), 1), (lambda: client.watch_objects(root + "/"), 2):
        with open_reader() as reader:
            assert len(list(itertools.islice(reader, item_count))) == item_count
            with interrupt_call(lambda: reader._has_failed, reader.close):
                assert list(reader) == []


def check_exit_in_a_signal_handler_during_close(root):
    def exit_once(*_):
        if stream._progress._waiters:
            signal.signal(signal.SIGALRM, lambda *_: stream._command._process.send_signal(signal.SIGCONT))
            sys.exit()

    signal.signal(signal.SIGALRM, exit_once)
    with pytest.raises(SystemExit), chainstore.Client().open_stream(root) as stream:
        stream._command._process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, stream._command._process.pid, os.WSTOPPED)
        stream.write(b"frame")
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
    signal.setitimer(signal.ITIMER_REAL, 0)
    assert stream.last_acknowledged_frame == 0


def check_close_in_a_handler_that_interrupts_a_lock(root):
    """The interrupted code holds a lock that on_acknowledgment needs. The callback still runs, at the latest at the exit."""

    def save_acknowledgment(acknowledgment):
        with lock:
            frames.append(acknowledgment.frame)

    def close_stream(*_):
        for _ in range(3):
            stream.write(b"frame")
            stream.flush()
        stream.close()

    lock, frames = threading.Lock(), []
    atexit.register(lambda: frames == [0, 1, 2] or os._exit(1))
    stream = chainstore.Client().open_stream(root, on_acknowledgment=save_acknowledgment)
    signal.signal(signal.SIGTERM, lambda *_: close_stream())
    with lock:
        signal.raise_signal(signal.SIGTERM)
        assert stream.last_acknowledged_frame == 2


def check_close_in_a_handler_that_interrupts_logging(root):
    """Each command warns when its stdin ends, while the interrupted code holds the lock of the logging handler."""

    class InterruptedHandler(logging.Handler):
        def emit(self, record):
            messages.append(record.getMessage())
            if record.name == "root":
                signal.raise_signal(signal.SIGTERM)

    def close_targets(signal_number, frame):
        del signal_number, frame
        for target in targets:
            target.close()

    binary_path = chainstore._process.BINARY_PATH = pathlib.Path(tempfile.mkdtemp()) / "chainstore"
    binary_path.write_text("""#!/bin/sh\necho '{"next_frame": 0, "window_bytes": 1}'; read -r _; printf 'warning: late\\nexit code: 0\\n' >&2""")
    binary_path.chmod(0o700)
    messages, targets = [], [chainstore.Client().open_stream(root), chainstore.Client().read_frames(root)]
    atexit.register(lambda: messages == ["frame", "late", "late"] or os._exit(1))
    logging.root.addHandler(InterruptedHandler())
    signal.signal(signal.SIGTERM, close_targets)
    logging.warning("frame")


def check_close_waits_for_a_slow_callback(root):
    frames = []
    with chainstore.Client().open_stream(root, on_acknowledgment=lambda acknowledgment: (time.sleep(1.5), frames.append(acknowledgment.frame))) as stream:
        stream.write(b"frame")
    assert frames == [0]


def check_close_at_every_line(root):
    """A signal handler can run between any two lines. The trace function stands for one, at each line in turn."""

    def trace_line(frame, event, _):
        if event == "line" and next(line_counter) == line_index:
            target.close()
        return trace_line if os.path.dirname(frame.f_code.co_filename) == os.path.dirname(chainstore.__file__) else None

    def trace_calls(*calls):
        sys.settrace(trace_line)
        try:
            for call in calls:
                call()
        except ValueError as error:
            assert "closed" in str(error)
        finally:
            sys.settrace(None)
        target.close()

    client = chainstore.Client()
    for line_index in itertools.count():
        line_counter, numbers = itertools.count(), []
        target = client.open_stream(f"{root}/{line_index}")
        trace_calls(lambda: numbers.append(target.write(b"frame")), target.flush, target.close)
        assert target.last_acknowledged_frame == (0 if numbers else None), line_index
        if next(line_counter) <= line_index:
            break
    prefix = f"{root}/{line_index}"
    for line_index in itertools.count():
        line_counter, frames = itertools.count(), []
        with tempfile.TemporaryDirectory() as directory:
            target = client.read_frames(prefix, position_file=directory + "/position")
            trace_calls(lambda: frames.extend(target))
            assert frames + list(client.read_frames(prefix, position_file=directory + "/position")) in ([b"frame"], [b"frame"] * 2), line_index
        if next(line_counter) <= line_index:
            break


@pytest.mark.parametrize("check_name", [name for name in globals() if name.startswith("check_")])
def test_condition(check_name, prefix, put_objects, tmp_path):
    put_objects(prefix, {"a": b"a", "b": b"b"})
    subprocess.run([sys.executable, __file__, check_name, prefix], env={**os.environ, "TMPDIR": str(tmp_path)}, check=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("script, call, message", [
    ("", lambda client: list(client.read_frames("a")), "was killed or has crashed"),
    ("printf ab; echo 'exit code: 0' >&2", lambda client: client.read_range("a", 0, 3), "returned 2 bytes, expected 3"),
    ("""echo '{"next_frame": 0, "window_bytes": 1}'; while read -r _; do :; done; echo 'exit code: 0' >&2""",
     lambda client: (stream := client.open_stream("a"), stream.write(b"frame"), stream.close()), "before it acknowledged frame 0"),
])
def test_exit_status_is_no_evidence(client, tmp_path, monkeypatch, script, call, message):
    binary_path = tmp_path / BINARY_PATH.name
    binary_path.write_text("#!/bin/sh\n" + script)
    binary_path.chmod(0o700)
    monkeypatch.setattr("chainstore._process.BINARY_PATH", binary_path)
    with pytest.raises(chainstore.ChainstoreError, match=message):
        call(client)


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2])
