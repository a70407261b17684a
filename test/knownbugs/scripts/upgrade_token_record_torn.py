"""One failed bulk `token create` breaks `token list` permanently, so the IDs to revoke can no longer be listed.

A file size limit stands in for a full disk. --control sets no limit. It starts no server.
"""
import os, resource, subprocess, sys, tempfile, traceback


def run_test(is_control, directory):
    def run_command(*arguments, limit_bytes=resource.RLIM_INFINITY):
        return subprocess.run([os.path.abspath(os.environ["CHAINSTORE"]), *arguments, *(["--deployment", "deployment"] if arguments[0] == "admin" else [])],
                              cwd=directory, capture_output=True, text=True,
                              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes)))

    base_port = int(os.environ.get("BASE_PORT", 17550))
    with open(directory + "/cluster.toml", "w") as file:
        file.write(f'name = "trial"\n[registry]\nhosts = ["localhost"]\nport = {base_port + 10}\n'
                   f'[[host]]\nname = "localhost"\nservers = 3\nport = {base_port}\ndisks = ["{directory}/data"]\n')
    with open(directory + "/scopes.txt", "w") as file:
        file.writelines(f"instrument-{index}\n" for index in range(900))
    assert run_command("init", "cluster.toml").returncode == 0
    arguments = ("admin", "token", "create", "all.jsonl", "--role", "append", "--scopes-from", "scopes.txt")
    if not is_control:
        assert run_command(*arguments, limit_bytes=20_000).returncode != 0
    created = run_command(*arguments)
    assert created.returncode == 0, created.stderr
    token_ids = [line.split()[0] for line in created.stdout.splitlines()]
    result = run_command("admin", "token", "list")
    listed_count = sum(token_id in result.stdout for token_id in token_ids)
    print(f"expected: token list shows the {len(token_ids)} tokens of the successful command")
    print(f"got:      {listed_count} of them, exit={result.returncode} stderr={result.stderr!r}")
    return int(listed_count != len(token_ids))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            exit_code = run_test("--control" in sys.argv, temporary_directory)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
