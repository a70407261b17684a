#!/usr/bin/env python3
"""A backup reads the segments of a running writer's spool, and later its marks. `cp -a backup/. spool/` restores it.

Expected: it names the next frame as of its copy, as with v0.6. The bug: stream fails with data lost, and so does every later cat.
--control deletes the spool before the restore. Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import json, subprocess, sys, time, traceback

import harness

FRAME_BYTES = 8192


def build_frame(number):
    return b"%08d" % number * (FRAME_BYTES // 8)


def start_stream(cluster, spool, **variables):
    command = [cluster.binary, "stream", "lab/camera", "--frame-size", str(FRAME_BYTES), "--spool", spool, "--print-start"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=cluster.environment | variables, cwd=cluster.root)
    cluster.restarted.append(process)
    return process, json.loads(process.stdout.readline())["next_frame"]


def write_frames(writer, *numbers):
    for number in numbers:
        writer.stdin.write(build_frame(number))
        writer.stdin.flush()
        time.sleep(0.4)


def continue_stream(cluster, spool):
    """Store one more frame, and return whether stream fails or cat differs from the frames up to it."""
    stream, next_frame = start_stream(cluster, spool)
    _, errors = stream.communicate(build_frame(next_frame), timeout=30)
    result = cluster.run_command("cat", "lab/camera")
    numbers = [int(result.stdout[offset:offset + 8]) for offset in range(0, len(result.stdout), FRAME_BYTES)]
    print(f"stream: {next_frame=} exit={stream.returncode} stderr={errors[-200:]!r}\ncat: exit={result.returncode} frames={numbers} stderr={result.stderr!r}")
    return stream.returncode != 0 or result.returncode != 0 or numbers != list(range(next_frame + 1))


def main():
    with harness.Cluster(22000, "--chains", "1") as cluster:
        def run_shell(command):
            subprocess.run(command, shell=True, cwd=cluster.root, check=True)

        start_stream(cluster, "spool")[0].communicate(build_frame(0))
        writer, _ = start_stream(cluster, "spool", CHAINSTORE_ENDPOINTS="127.0.0.1:22999")
        write_frames(writer, 1, 2)
        run_shell("mkdir backup && cp -a spool/*.spool backup/")
        write_frames(writer, 3, 4)
        run_shell("test ! -e spool/marks || cp -a spool/marks backup/")
        writer.kill()
        writer.wait()
        if "--control" in sys.argv:
            run_shell("rm -r spool")
        run_shell("cp -a backup/. spool/")
        return continue_stream(cluster, "spool")


if __name__ == "__main__":
    try:
        sys.exit(int(main()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
