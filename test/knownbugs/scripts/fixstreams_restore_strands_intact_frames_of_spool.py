#!/usr/bin/env python3
"""Runs of one spool write frames of 4.2 MB, which spread over two chains. The prefix's first chain is destroyed, restored and waived.

Expected: `cat --allow-incomplete` returns every acknowledged frame whose receipt is readable, and exits with 0.
The bug: it omits some of them without naming them, and exits with 14 at every attempt. A follower omits them and continues.
--control lets the mirror copy every frame.
"""
import json, struct, subprocess

import harness, offsite_harness

PREFIX, FRAME_BYTES, RUN_COUNT, FRAMES_PER_RUN = "lab/camera", 4_200_000, 4, 6


def build_frame(number):
    return struct.pack("<Q", number) * (FRAME_BYTES // 8)


def list_numbers(output):
    return [struct.unpack_from("<Q", output, offset)[0] for offset in range(0, len(output), FRAME_BYTES)]


def run_scenario():
    with offsite_harness.MirroredSite(6) as site:
        site.create_mirror()
        receipts = {}

        def run_stream(frame_count):
            data = b"".join(map(build_frame, range(len(receipts), len(receipts) + frame_count)))
            for line in site.run_checked("stream", PREFIX, "--frame-size", FRAME_BYTES, "--spool", "spool", data=data).splitlines():
                acknowledgment = json.loads(line)
                receipts[acknowledgment["frame"]] = acknowledgment["receipts"][0]

        run_stream(1)
        site.run_checked("mirror", "wait", "--wait", "60s")
        if not offsite_harness.IS_CONTROL:
            site.stop_agent()
        for _ in range(RUN_COUNT):
            run_stream(FRAMES_PER_RUN)
        if offsite_harness.IS_CONTROL:
            site.run_checked("mirror", "wait", "--wait", "60s")
        chain_id = int(receipts[0]["file"].rsplit("/", 1)[1][:4], 16)
        servers = site.list_chains()[chain_id]
        site.destroy_servers(*servers)
        site.format_and_start(*servers)
        site.start_agent()
        harness.wait_until(lambda: site.restore_chain(chain_id).returncode == 0, 60)
        assert site.waive_gap(chain_id).returncode == 0
        run_stream(2)

        expected = [number for number, receipt in receipts.items() if site.read_blob(receipt).stdout == build_frame(number)]
        assert len(expected) > 3, "no frame has spread to the other chain"
        result = site.run_command("cat", PREFIX, "--allow-incomplete")
        follower = subprocess.run(["timeout", "8", site.binary, "cat", PREFIX, "--allow-incomplete", "--follow"], capture_output=True, env=site.environment)
        print(f"readable: {expected}\ncat:      {list_numbers(result.stdout)} exit={result.returncode}\nfollower: {list_numbers(follower.stdout)}")
        print(f"cat's stderr:\n{result.stderr.decode()}follower's stderr:\n{follower.stderr.decode()}")
        return result.returncode != 0 or list_numbers(result.stdout) != expected


if __name__ == "__main__":
    offsite_harness.run_script(run_scenario)
