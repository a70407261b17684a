#!/usr/bin/env python3
"""`rebuild-registry --lost` refuses a single lost server as "the last copy" if the other two have restarted with intact disks.

A power loss destroys the registry and one server. --control keeps the other two running.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import shutil, time

from offsite_harness import IS_CONTROL, MirroredSite, run_script


def run_scenario():
    with MirroredSite() as site:
        lost_server, *survivors = site.list_chains()[0]
        receipt = site.append_blob("lab/camera", b"content")
        assert receipt["copies"] == 3
        restarted = [] if IS_CONTROL else survivors
        site.kill_nodes("registry-0", lost_server, *restarted)
        site.destroy_servers(lost_server)
        shutil.rmtree(site.root + "/registry")
        site.start_nodes("registry-0", *restarted)
        time.sleep(15)
        result = site.run_logged("admin", "rebuild-registry", "--lost", lost_server, "--wait", "60s")
        if result.returncode != 0:
            assert site.run_logged("admin", "rebuild-registry", "--lost", lost_server, "--accept-data-loss", "--wait", "60s").returncode == 0
        assert site.read_blob(receipt).stdout == b"content"
        print(f"expected: exit=0 without --accept-data-loss, because nothing is lost\ngot:      exit={result.returncode}")
        return result.returncode != 0


run_script(run_scenario)
