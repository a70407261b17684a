#!/usr/bin/env python3
"""One flipped bit just before the last encryption unit of a mirrored pack loses the whole pack in a restore, which names no lost range.

Expected: damage within a pack costs single blobs. --control flips a bit in the middle of the pack.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import glob, json, os, time

import harness
from offsite_harness import BASE_PORT, IS_CONTROL, MirroredSite, run_script

UNIT_BYTES, BLOB_COUNT, BLOB_BYTES = 65536 + 16, 1500, 4096


def run_scenario():
    with MirroredSite(server_flags=["--reserve", "1MiB", "--segment-size", "1MiB", "--pack-size", "8MiB"]) as site:
        site.create_mirror()
        site.nodes["h0-s0"]["http_address"] = f"127.0.0.1:{BASE_PORT + 1}"
        headers = {"Authorization": "Bearer " + open(site.environment["CHAINSTORE_TOKEN_FILE"]).read().strip()}

        def send_request(method, path, body=None, **added_headers):
            connection.request(method, path, body, {**headers, **added_headers})
            return connection.getresponse().read()

        connection = harness.Deployment.open_connection(site, "h0-s0")
        contents = [os.urandom(BLOB_BYTES) for _ in range(BLOB_COUNT)]
        receipts = [json.loads(send_request("POST", f"/v1/append/lab/camera-{index % 50}", content)) for index, content in enumerate(contents)]
        harness.wait_until(lambda: glob.glob(site.root + "/store/*/*/verified/*/*/*"), 60)
        time.sleep(10)
        site.run_checked("mirror", "wait", "--wait", "60s")
        site.stop_agent()
        site.destroy_site()
        path = sorted(glob.glob(site.root + "/store/*/*/packs/*/*/*"))[0]
        os.chmod(path, 0o600)
        content = bytearray(site.read_file(path))
        payload_start = content.index(b"\n", content.index(b"\n--- ") + 1) + 1 + 16
        last_unit_bytes = (len(content) - payload_start - 1) % UNIT_BYTES + 1
        offset = len(content) // 2 if IS_CONTROL else len(content) - last_unit_bytes - 100
        print(f"pack_bytes={len(content)} last_unit_bytes={last_unit_bytes} flipped_offset={offset}")
        content[offset] ^= 1
        site.write_file(path, content)

        site.prepare_site()
        assert site.restore_site().returncode == 0
        site.format_and_start(*site.list_servers())
        site.start_agent()
        waiver = site.waive_gap(0, 120)
        assert waiver.returncode == 0, waiver
        print(waiver.stdout.decode()[:400])
        time.sleep(5)
        samples = list(zip(receipts, contents))[::29]
        lost = [(receipt, content) for receipt, content in samples if site.read_blob(receipt).stdout != content]
        arguments = "--store", "store", "--key-file", "escrow.key"
        mirrored_count = sum(site.run_command("mirror", "read", r["file"], r["offset"], r["length"], *arguments).stdout == content for r, content in lost)
        print(f"expected: no blob is given up that `mirror read` returns\ngot:      {len(lost)} of {len(samples)} sampled blobs are lost, and it returns {mirrored_count} of those")
        return mirrored_count > 3


run_script(run_scenario)
