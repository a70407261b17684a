import array
import concurrent.futures
import ctypes
import logging
import os
import pathlib
import pickle
import random
import re
import signal
import socket
import threading

import numpy
import pytest

import chainstore


def pause_command(stream):
    stream._command._process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, stream._command._process.pid, os.WSTOPPED)


def test_package_is_installed():
    assert "site-packages" in chainstore.__file__


def test_every_buffer_is_stored_in_row_major_order(client, prefix):
    image = numpy.random.default_rng(1).integers(0, 1 << 16, (2304, 2304), dtype="<u2")
    structured = numpy.array([(1, 2.5), (3, 4.5)], dtype=[("Offset", ">i4"), ("value", "<f8")])
    arrays = [image, image.T, image[::-3, 5::7], image[:9].astype(">f4"), image[:0], image[3, 4], numpy.array(7), numpy.broadcast_to(image[0], (3, 2304)), structured, structured[::-1]]
    others = [b"", b"bytes", bytearray(b"bytearray"), memoryview(b"strided")[::2], array.array("d", [1.5]), (ctypes.c_int32 * 2)(1, 2)]
    with client.open_stream(prefix) as stream:
        assert [stream.write(frame) for frame in arrays + others] == list(range(len(arrays + others)))
    assert list(client.read_frames(prefix)) == [frame.tobytes() for frame in arrays] + [bytes(frame) for frame in others]


def test_buffer_may_be_reused_at_once(client, prefix):
    sizes = [random.Random(seed).choice([1, 4096, 40_000, 1 << 20, 3_000_001, 9 << 20]) for seed in range(40)]
    buffer = numpy.empty(max(sizes), dtype="u1")
    with client.open_stream(prefix, window_bytes=16 << 20) as stream:
        assert stream.window_bytes == 16 << 20
        for number, size in enumerate(sizes):
            buffer[:size] = number
            stream.write(buffer[:size])
            buffer[:size][::-512] = 255
    for number, (size, frame) in enumerate(zip(sizes, client.read_frames(prefix), strict=True)):
        assert frame == bytes([number]) * size, number


def test_refused_frame_leaves_the_stream_usable(client, prefix):
    with client.open_stream(prefix) as stream:
        for frame in "text", 5, None, [1], numpy.array([b"a", None]), numpy.zeros(1, dtype=[("a", "O")]):
            with pytest.raises(TypeError):
                stream.write(frame)
        assert stream.write(b"first") == 0
    with pytest.raises(ValueError, match="closed"):
        stream.write(b"late")
    assert list(client.read_frames(prefix)) == [b"first"]


def test_receipts_hold_each_frame(client, prefix):
    frames = [b"small", b"", random.Random(1).randbytes(9 << 20)]
    acknowledgments = []
    with client.open_stream(prefix, on_acknowledgment=acknowledgments.append) as stream:
        stream.flush()
        assert stream.last_acknowledged_frame is None
        for frame in frames:
            stream.write(frame)
        stream.flush()
        assert [acknowledgment.frame for acknowledgment in acknowledgments] == [0, 1, 2] and stream.last_acknowledged_frame == 2
    for frame, acknowledgment in zip(frames, acknowledgments, strict=True):
        assert b"".join(client.read_range(receipt.file, receipt.offset, receipt.length) for receipt in acknowledgment.receipts if receipt.length) == frame
    with pytest.raises(chainstore.UnwrittenError):
        client.read_range(acknowledgments[0].receipts[0].file, 1 << 40, 1)


def test_threads_share_a_stream(client, prefix):
    frames = [bytes([index]) * (index * 5000) for index in range(100)]
    with client.open_stream(prefix) as stream, concurrent.futures.ThreadPoolExecutor(8) as pool:
        numbers = list(pool.map(stream.write, frames))
    assert list(client.read_frames(prefix)) == [frame for _, frame in sorted(zip(numbers, frames))]


def test_exception_in_the_block_loses_no_frame(client, prefix):
    frames = [b"%d" % number * 100 for number in range(5000)]
    with pytest.raises(ZeroDivisionError), client.open_stream(prefix) as stream:
        for frame in frames:
            stream.write(frame)
        raise ZeroDivisionError
    assert stream.last_acknowledged_frame == len(frames) - 1
    assert list(client.read_frames(prefix)) == frames


def test_interrupted_write_is_not_completed_by_the_next(client, prefix):
    def raise_interrupt(*_):
        """Wait for the blocked write, and interrupt it once."""
        if stream._is_in_frame:
            signal.signal(signal.SIGALRM, signal.SIG_IGN)
            raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, raise_interrupt)
    with client.open_stream(prefix) as stream:
        stream.write(b"whole")
        frame = bytes(4 << 20)
        pause_command(stream)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
            stream.write(frame)
        signal.setitimer(signal.ITIMER_REAL, 0)
        stream._command._process.send_signal(signal.SIGCONT)
        with pytest.raises(ValueError, match="frame 1 was interrupted"):
            stream.write(frame)
    assert list(client.read_frames(prefix)) == [b"whole"]


def test_flush_times_out_and_the_stream_continues(client, prefix):
    with client.open_stream(prefix) as stream:
        pause_command(stream)
        stream.write(b"frame")
        with pytest.raises(TimeoutError):
            stream.flush(0.01)
        stream._command._process.send_signal(signal.SIGCONT)
        stream.flush()
        assert stream.last_acknowledged_frame == 0


def test_killed_child_is_an_error(client, prefix):
    stream = client.open_stream(prefix)
    stream._command.kill()
    for call in lambda: stream.write(bytes(4 << 20)), stream.close:
        with pytest.raises(chainstore.ChainstoreError, match="killed by signal 9"):
            call()


def test_exception_of_the_callback_ends_the_stream(client, prefix):
    with pytest.raises(RuntimeError, match="must not call"), client.open_stream(prefix, on_acknowledgment=lambda _: stream.flush()) as stream:
        stream.write(b"frame")


def test_spool_continues_the_numbers(client, prefix, tmp_path):
    for expected in 0, 1:
        with client.open_stream(prefix, spool_directory=tmp_path / "spool") as stream:
            stream.flush()
            assert stream.write(b"%d" % expected) == expected
            with pytest.raises(chainstore.UnavailableError):
                client.open_stream(prefix, spool_directory=tmp_path / "spool")
    with pytest.raises(chainstore.TooLargeError), client.open_stream(prefix, spool_directory=tmp_path / "spool", spool_bytes=1 << 20) as stream:
        stream.write(bytes(8 << 20))
    assert list(client.read_frames(prefix)) == [b"0", b"1"]


def test_errors_have_their_codes(client, prefix):
    for call in lambda: client.open_stream("--bad//prefix"), lambda: client.open_stream(prefix, window_bytes=0), lambda: client.open_stream(prefix, spool_directory=""):
        with pytest.raises(chainstore.InvalidArgumentError) as raised:
            call()
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (type(copy), copy.code, copy.exit_code, str(copy)) == (chainstore.InvalidArgumentError, "invalid_argument", 2, str(raised.value))
    # A socket that is bound and does not listen refuses every connection.
    with socket.socket() as refusing_socket, pytest.raises(chainstore.UnavailableError):
        refusing_socket.bind(("127.0.0.1", 0))
        chainstore.Client(["127.0.0.1:%d" % refusing_socket.getsockname()[1]], timeout_seconds=0.2).open_stream(prefix)


def test_arguments_of_other_types(client, prefix, tmp_path):
    with client.open_stream(prefix, window_bytes=1e6, spool_directory=os.fsencode(tmp_path / "spool")) as stream:
        assert stream.window_bytes == 1_000_000
    assert (tmp_path / "spool").is_dir()
    with pytest.raises(TypeError, match="outage_timeout_seconds is '5'"):
        client.open_stream(prefix, outage_timeout_seconds="5")
    with pytest.raises(TypeError, match="since is '2027-01-01'"):
        client.read_frames(prefix, since="2027-01-01")


def test_every_documented_exit_code_has_its_exception():
    page = pathlib.Path(os.environ["MANUAL_PAGE"]).with_name("cli.md").read_text()
    expected = {int(exit_code): words.replace(" ", "_") for exit_code, words in re.findall(r"(?m)^\| (\d+) \| `([a-z ]+)`", page) if exit_code != "130"}
    exported = [getattr(chainstore, name) for name in chainstore.__all__ if name.endswith("Error")]
    assert {error_type.exit_code: error_type.code for error_type in exported} == expected


def test_refused_tokens(prefix, read_token_file):
    with pytest.raises(chainstore.PermissionDeniedError), chainstore.Client(token_file=read_token_file).open_stream(prefix) as stream:
        stream.write(b"frame")
    with pytest.raises(chainstore.UnauthenticatedError):
        list(chainstore.Client(token_file="").read_frames(prefix))


def test_warnings_are_logged(client, prefix, caplog):
    assert list(client.read_frames(prefix)) == []
    assert [(record.name, record.levelno) for record in caplog.records if "has no blobs" in record.message] == [("chainstore", logging.WARNING)]


def test_closing_releases_descriptors_and_threads(client, prefix):
    descriptors, threads = set(os.listdir("/proc/self/fd")), set(threading.enumerate())
    with client.open_stream(prefix) as stream:
        stream.write(b"frame")
    assert next(client.read_frames(prefix, follow=True)) == b"frame"
    for thread in set(threading.enumerate()) - threads:
        thread.join()
    assert len(os.listdir("/proc/self/fd")) <= len(descriptors)
