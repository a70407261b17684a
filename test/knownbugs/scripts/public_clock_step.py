"""The head's wall clock is wrong during one append, and is then corrected.

Needs root and x86-64. The machine's clock is not changed: the kernel's vDSO page in the head's process gets a
clock_gettime that adds an offset to CLOCK_REALTIME. --control does the same with an offset of 0.
"""
import ctypes, datetime, json, os, signal, struct, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 14450))


def find_vdso(pid):
    return int(next(line for line in open(f"/proc/{pid}/maps") if "[vdso]" in line).split("-")[0], 16)


def set_clock_offset(cluster, name, offset_seconds):
    if "--control" in sys.argv:
        offset_seconds = 0
    function_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso(os.getpid())
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_seconds; end: ret
    code = b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x07\x48\x81\x06" + struct.pack("<i", offset_seconds) + b"\xc3"
    pid = cluster.nodes[name]["pid"]
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.1)
    try:
        with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
            memory.seek(find_vdso(pid) + function_offset)
            memory.write(code)
    finally:
        os.kill(pid, signal.SIGCONT)


def append_blob(cluster, prefix, data):
    assert cluster.send_request("POST", "/v1/append/" + prefix, data, server="server-1")[0] == 201


def format_now():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def check_window(cluster):
    since = format_now()
    for index in range(5):
        append_blob(cluster, "lab1/camera", b"%d," % index)
    until = format_now()
    arguments = ["cat", "lab1/camera", "--since", since, "--until", until]
    expected = cluster.run_command(*arguments).stdout
    assert expected == b"0,1,2,3,4,", expected
    time.sleep(1)
    set_clock_offset(cluster, "server-0", -1800)
    append_blob(cluster, "lab1/camera", b"5,")
    set_clock_offset(cluster, "server-0", 0)
    append_blob(cluster, "lab1/camera", b"6,")
    result = cluster.run_command(*arguments)
    first_time = json.loads(cluster.run_command("cat", "lab1/camera", "--json").stdout.splitlines()[0])["time"]
    print(f"window: expected {expected!r} as before, got {harness.describe_result(result)}; blob 0 was stored at {since}, and now has time={first_time}")
    return result.stdout != expected


def check_usage(cluster):
    append_blob(cluster, "lab2/unaffected", b"frame")
    set_clock_offset(cluster, "server-0", 365 * 86400)
    append_blob(cluster, "lab2/affected", b"frame")
    set_clock_offset(cluster, "server-0", 0)
    append_blob(cluster, "lab2/affected", b"frame")
    time.sleep(12)
    result = cluster.run_command("usage", "lab2", "--silent-for", "5s")
    assert b"lab2/unaffected" in result.stdout, result
    is_listed = b"lab2/affected" in result.stdout
    print(f"usage: 12 s after the last write, expected lab2/affected in --silent-for 5s, got is_listed={is_listed} exit={result.returncode}")
    print(cluster.run_command("usage", "lab2").stdout.decode())
    return not is_listed


def main():
    checks = {"window": check_window, "usage": check_usage}
    with harness.Cluster(BASE_PORT, "--chains", "1") as cluster:
        return int(any([checks[case](cluster) for case in [name for name in checks if name in sys.argv] or checks]))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
