import concurrent.futures
import datetime
import hashlib
import io
import itertools
import random
import signal
import subprocess

import pytest

import chainstore
from chainstore._process import BINARY_PATH
from chainstore.reader import read_frame

FRAMES = [b"%d" % number for number in range(1000)]


@pytest.fixture
def stored_prefix(client, prefix):
    with client.open_stream(prefix) as stream:
        for frame in FRAMES:
            stream.write(frame)
    return prefix


@pytest.mark.parametrize("follow", [False, True])
def test_position_has_only_processed_frames(client, stored_prefix, tmp_path, follow):
    def open_reader():
        return client.read_frames(stored_prefix, follow=follow, position_file=tmp_path / "position")

    with open_reader() as frames:
        assert list(itertools.islice(frames, 3)) == FRAMES[:3]
        with pytest.raises(chainstore.UnavailableError):
            next(open_reader())
    with pytest.raises(ZeroDivisionError), open_reader() as frames:
        assert list(itertools.islice(frames, 2)) == FRAMES[3:5]
        raise ZeroDivisionError
    assert list(itertools.islice(open_reader(), 2)) == FRAMES[4:6]
    with open_reader() as frames:
        assert list(itertools.islice(frames, len(FRAMES) - 5)) == FRAMES[5:]
    assert list(client.read_frames(stored_prefix, position_file=tmp_path / "position")) == []


def test_close_does_not_wait_for_a_large_frame(client, prefix, tmp_path):
    frames = [b"small", bytes(20 << 20)]
    with client.open_stream(prefix) as stream:
        for frame in frames:
            stream.write(frame)
    for expected in frames:
        with client.read_frames(prefix, position_file=tmp_path / "position") as reader:
            assert next(reader) == expected


def test_follower_gets_live_frames_until_another_thread_closes_it(client, prefix):
    with concurrent.futures.ThreadPoolExecutor() as pool, client.read_frames(prefix, follow=True) as frames, client.open_stream(prefix) as stream:
        for frame in FRAMES[:5]:
            stream.write(frame)
            assert next(frames) == frame
        rest = pool.submit(list, frames)
    assert rest.result() == []


@pytest.mark.parametrize("signal_number, message", [(signal.SIGQUIT, "has crashed"), (signal.SIGKILL, "signal 9")])
def test_follower_does_not_end_silently(client, stored_prefix, signal_number, message):
    frames = client.read_frames(stored_prefix, follow=True)
    next(frames)
    frames._command._process.send_signal(signal_number)
    with pytest.raises(chainstore.ChainstoreError, match=message):
        list(frames)
    with pytest.raises(ValueError):
        next(frames)


def test_time_range(client, stored_prefix):
    tomorrow = datetime.datetime.now() + datetime.timedelta(days=1)
    assert list(client.read_frames(stored_prefix, until=tomorrow)) == FRAMES
    assert list(client.read_frames(stored_prefix, since=tomorrow)) == []


def test_new_objects_resume_from_their_position(client, prefix, put_objects, tmp_path):
    def open_watcher():
        return client.watch_objects(prefix + "/", include="DONE", position_file=tmp_path / "position")

    put_objects(prefix, {"a/DONE": b"a", "a/image": b"", "b é/DONE": b"b", "c/DONE": b"c"})
    names = []
    for _ in range(3):
        with open_watcher() as objects:
            names.append(next(objects).name)
    assert sorted(names) == [f"{prefix}/{run}/DONE" for run in ("a", "b é", "c")]
    with open_watcher() as objects:
        put_objects(prefix, {"d/DONE": b"live"})
        actual = next(objects)
    assert (actual.name, actual.size, actual.sha256, actual.time.tzinfo) == (f"{prefix}/d/DONE", 4, hashlib.sha256(b"live").hexdigest(), datetime.UTC)


def test_invalid_confirmation_is_refused(stored_prefix):
    result = subprocess.run([BINARY_PATH, "cat", stored_prefix, "--confirm"], input=b"yes\n", capture_output=True)
    assert result.returncode == 2 and b'"yes"' in result.stderr


@pytest.mark.parametrize("seed", range(5))
def test_truncated_output_gives_only_whole_frames(seed):
    generator = random.Random(seed)
    frames = [generator.randbytes(generator.randrange(12)) for _ in range(8)]
    encoded = [len(frame).to_bytes(8, "little") + frame for frame in frames]
    ends = list(itertools.accumulate(map(len, encoded)))
    for length in range(ends[-1] + 1):
        output = io.BytesIO(b"".join(encoded)[:length])
        assert [frame for frame, _ in iter(lambda: read_frame(output), None)] == [frame for frame, end in zip(frames, ends) if end <= length]
