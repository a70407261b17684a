import ctypes
import itertools
import multiprocessing
import os
import pathlib
import re
import select
import signal
import subprocess
import sys

import numpy
import pytest

import chainstore

# conda's Python lacks os.pidfd_open.
PIDFD_OPEN = 434


def start_script(code, *arguments, **options):
    return subprocess.Popen([sys.executable, "-c", "import chainstore, os, signal, sys, time\n" + code, *map(str, arguments)], stdout=subprocess.PIPE, **options)


def kill_parent_of_command(parent):
    """The script prints its command's process ID when it is ready. The command must then end by itself."""
    command_descriptor = ctypes.CDLL(None).syscall(PIDFD_OPEN, int(parent.stdout.readline()), 0)
    parent.kill()
    parent.wait()
    assert select.select([command_descriptor], [], [], 120)[0], "the command outlives its parent"
    os.close(command_descriptor)


def write_images(client, prefix):
    with client.open_stream(prefix) as stream:
        for number in range(20):
            stream.write(numpy.full((300, 200), number, dtype="<u2").T)
    return [int(numpy.frombuffer(frame, dtype="<u2").max()) for frame in client.read_frames(prefix)]


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_workers_beside_an_open_stream_and_follower(client, prefix, start_method):
    with client.read_frames(prefix, follow=True) as frames:
        stream = client.open_stream(prefix)
        stream.write(b"before")
        with multiprocessing.get_context(start_method).Pool(3) as pool:
            assert pool.starmap(write_images, [(client, f"{prefix}/{index}") for index in range(3)]) == [list(range(20))] * 3
            with pytest.raises(chainstore.InvalidArgumentError):
                pool.apply(write_images, (client, "bad//prefix"))
            # Workers that had kept the pipes would block these calls.
            stream.write(b"after")
            stream.close()
            assert list(itertools.islice(frames, 2)) == [b"before", b"after"]
            frames.close()


def test_forked_process_cannot_disturb_a_stream(client, prefix):
    code = """
client = chainstore.Client()
with client.open_stream(sys.argv[1]) as stream, client.read_frames(sys.argv[1], follow=True) as frames:
    stream.write(b"before")
    if os.fork() == 0:
        for call in lambda: stream.write(b"child"), stream.flush, lambda: next(frames):
            try:
                call()
            except RuntimeError:
                print("refused")
        sys.exit()
    assert os.wait()[1] == 0
    stream.write(b"after")
    assert [next(frames), next(frames)] == [b"before", b"after"]
"""
    parent = start_script(code, prefix)
    assert (parent.stdout.read(), parent.wait()) == (b"refused\n" * 3, 0)


@pytest.mark.parametrize("has_spool", [False, True])
def test_killed_parent_stores_no_partial_frame(client, prefix, tmp_path, has_spool):
    code = """
stream = chainstore.Client().open_stream(sys.argv[1], spool_directory=sys.argv[2] or None)
stream.write(b"whole")
stream.flush()
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
chainstore.stream.send_bytes(stream._command.stdin, (30 << 20).to_bytes(8, "little") + bytes(20 << 20))
print(stream._command._process.pid, flush=True)
time.sleep(600)
"""
    spool_directory = tmp_path / "spool" if has_spool else None
    # The forked process outlives its parent.
    with start_script(code, prefix, spool_directory or "", stdin=subprocess.PIPE) as parent:
        kill_parent_of_command(parent)
    with client.open_stream(prefix, spool_directory=spool_directory) as stream:
        assert stream.write(b"next run") == int(has_spool)
    assert list(client.read_frames(prefix)) == [b"whole", b"next run"]


def test_killed_follower_repeats_only_its_current_frame(client, prefix, tmp_path):
    with client.open_stream(prefix) as stream:
        for frame in b"0", b"1", b"2", b"3":
            stream.write(frame)
    code = """
frames = chainstore.Client().read_frames(sys.argv[1], follow=True, position_file=sys.argv[2])
next(frames), next(frames)
print(frames._command._process.pid, flush=True)
time.sleep(600)
"""
    kill_parent_of_command(start_script(code, prefix, tmp_path / "position"))
    assert list(client.read_frames(prefix, position_file=tmp_path / "position")) == [b"1", b"2", b"3"]


@pytest.mark.parametrize("ending", ["pass", "os.killpg(0, signal.SIGINT); time.sleep(120)"])
def test_exit_and_ctrl_c_wait_for_an_unclosed_stream(client, prefix, ending):
    code = """
import atexit
# Handlers run in reverse order, so this one is last.
atexit.register(lambda: print(stream.last_acknowledged_frame, stream._command.stdin.closed))
signal.signal(signal.SIGINT, signal.default_int_handler)
stream = chainstore.Client().open_stream(sys.argv[1])
frames = chainstore.Client().read_frames(sys.argv[1], follow=True)
for _ in range(1000):
    stream.write(bytes(4096))
"""
    parent = start_script(code + ending, prefix, start_new_session=True)
    assert (parent.stdout.read(), parent.wait()) == (b"999 True\n", 0 if ending == "pass" else -signal.SIGINT)
    assert list(client.read_frames(prefix)) == [bytes(4096)] * 1000


def test_examples_of_the_manual(put_objects, tmp_path):
    writer, reader, watcher = re.findall(r"```python\n(.*?)```", pathlib.Path(os.environ["MANUAL_PAGE"]).read_text(), re.DOTALL)
    processes = [start_script(code, cwd=tmp_path, text=True) for code in (reader, watcher, writer)]
    put_objects("lab1/runs/run-7", {"image": b"pixels", "DONE": b""})
    assert [process.communicate()[0] for process in processes] == ["".join(f"mean {number}.0\n" for number in range(20)), "finished: lab1/runs/run-7/DONE\n", "saved up to frame 19\n"]
    assert [process.returncode for process in processes] == [0, 0, 0]
    assert start_script(writer, cwd=tmp_path, text=True).communicate()[0] == "saved up to frame 19\n"
