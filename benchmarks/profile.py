"""Usage: profile.py NAME head|members|bench self|total [SKIP]. Summarizes NAME.data of variant.sh. For measurement only."""
import collections, re, subprocess, sys
name, role, mode = sys.argv[1:4]
head = open(name + ".head").read().strip()
text = subprocess.run(["perf", "script", "-i", name + ".data", "-F", "pid,ip,sym"], capture_output=True, text=True).stdout
stacks = collections.defaultdict(list)
for sample in text.split("\n\n"):
    lines = sample.strip().split("\n")
    stacks[lines[0].strip()].append([re.sub(r".*/|\(\*|\)|runtime\.|\.abi0", "", line.split(None, 1)[-1])[-30:] for line in lines[1:]] or ["?"])
groups = collections.defaultdict(list)
for pid, samples in stacks.items():
    is_bench = any(frame.startswith("bench.") for stack in samples for frame in stack)
    groups["idle" if pid == "0" else "head" if pid == head else "bench" if is_bench else "members"] += samples
counts = collections.Counter()
for stack in groups[role]:
    counts.update(stack[:1] if mode == "self" else set(stack))
print(name, role, mode, {key: round(len(value) / 750, 1) for key, value in groups.items()})
noise = re.compile(r"func\d|-fm|^_|Syscall|SYSCALL|^ip_|^sock_|rawConn|^poll\.|goexit|^net_|^process_b|^tcp_v4|softirq|gowrap")
rows = [f"{key} {100 * count / len(groups[role]):.1f}" for key, count in counts.most_common() if mode == "self" or not noise.search(key)]
print(",".join(rows[int((sys.argv[4:] or [0])[0]):])[:1850])
