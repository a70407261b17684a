import concurrent.futures
import itertools
import json
import os
import pathlib
import signal


def test_stream_and_follower_outlast_a_killed_head(client, prefix, run_command):
    def create_frame(number):
        return number.to_bytes(4, "little") * (1 + number % 7 * 10_000)

    def count_correct_frames(frames):
        return sum(frame == create_frame(number) for number, frame in enumerate(itertools.islice(frames, frame_count)))

    frame_count = 600
    acknowledgments = []
    pids = {node["name"]: node["pid"] for node in json.loads(pathlib.Path(os.environ["CLUSTER_DESCRIPTION"]).read_text())["nodes"]}
    heads = [chain["members"][0]["name"] for chain in json.loads(run_command("status", "--json"))["chains"]]
    with concurrent.futures.ThreadPoolExecutor() as pool, client.read_frames(prefix, follow=True) as frames:
        followed_count = pool.submit(count_correct_frames, frames)
        with client.open_stream(prefix, on_acknowledgment=acknowledgments.append) as stream:
            for number in range(frame_count):
                stream.write(create_frame(number))
                if number == 100:
                    stream.flush()
                if number == 200:
                    chain_index = int(acknowledgments[-1].receipts[0].file.removeprefix(prefix + "/")[:4], 16)
                    os.kill(pids[heads[chain_index]], signal.SIGKILL)
        assert followed_count.result() == frame_count
    assert [acknowledgment.frame for acknowledgment in acknowledgments] == list(range(frame_count))
    assert list(client.read_frames(prefix)) == list(map(create_frame, range(frame_count)))
