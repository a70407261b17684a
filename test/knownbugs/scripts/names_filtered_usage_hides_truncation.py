"""`usage INSTRUMENT` and `usage --silent-for` omit a stored instrument with exit code 0 and no sign of truncation.

One instrument appends and falls silent. Then 9,000 more names fill the table. They are long, so that the script
needs fewer than the 70,000 short ones of the manual.

--control stores 1,000 names.
"""
import concurrent.futures, json, os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12750))
NAME_COUNT = 1000 if "--control" in sys.argv else 9000
INSTRUMENT = "lab/sequencer-12"


def run_scenario(cluster):
    def append_blob(prefix, payload):
        assert cluster.send_request("POST", "/v1/append/" + prefix, payload)[0] == 201

    append_blob(INSTRUMENT, b"frame")
    time.sleep(6)
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: append_blob(f"lab/run-{index}".ljust(900, "x"), bytes(100)), range(NAME_COUNT)))
    print("without a filter:", cluster.run_command("usage").stderr.decode().strip() or "no warning")
    print(f"expected: each query lists {INSTRUMENT}, or says that names are missing")
    failure_count = 0
    for arguments in [INSTRUMENT], ["--silent-for", "5s"]:
        append_blob("lab/microscope-1", b"frame")
        text, encoded = cluster.run_command("usage", *arguments), cluster.run_command("usage", *arguments, "--json")
        is_listed = INSTRUMENT in [entry["name"] for entry in json.loads(encoded.stdout)["instruments"]]
        has_caveat = text.returncode != 0 or b"warning" in text.stderr or b"truncated" in encoded.stdout
        print(f"got for usage {' '.join(arguments)}: exit={text.returncode} is_listed={is_listed} has_caveat={has_caveat}")
        failure_count += not is_listed and not has_caveat
    return 1 if failure_count else 0


try:
    with harness.Cluster(BASE_PORT, "--chains", "1") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
