#!/usr/bin/env bash
# Runs `chainstore bench` on one chain with TLS whose servers each have a link of limited rate, in both directions.
# Prints its figures, and the MB/s and packets per second that each link carried. Needs root, iproute2 and jq.
# Usage: capped-links.sh BINARY PARENT_DIRECTORY SECONDS [BENCH_FLAGS...]
# Environment: RATE (2gbit), QUEUE (20ms), MTU (9000).
set -euo pipefail
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then IS_IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"; fi
binary=$1 directory=$(mktemp -d -p "$2") seconds=$3 mtu=${MTU:-9000}
shift 3
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
cd "$directory"

mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link set lo up
ip link add switch mtu "$mtu" up type bridge
ip address add 10.0.0.100/24 dev switch
printf 'name = "capped"\n[registry]\nhosts = ["10.0.0.100", "10.0.0.100", "10.0.0.100"]\ndirectory = "%s/registry"\n' "$directory" >cluster.toml
printf '[[host]]\nname = "10.0.0.100"\nservers = 0\n' >>cluster.toml
queue=(root tbf rate "${RATE:-2gbit}" burst 256kb latency "${QUEUE:-20ms}")
for host in 1 2 3; do
  ip netns add "host$host"
  ip link add "port$host" mtu "$mtu" master switch up type veth peer name uplink mtu "$mtu" netns "host$host"
  ip -n "host$host" link set lo up
  ip -n "host$host" link set uplink up
  ip -n "host$host" address add "10.0.0.$host/24" dev uplink
  tc qdisc add dev "port$host" "${queue[@]}"
  tc -n "host$host" qdisc add dev uplink "${queue[@]}"
  printf '[[host]]\nname = "10.0.0.%s"\nservers = 1\ndisks = ["%s/data%s"]\n' "$host" "$directory" "$host" >>cluster.toml
done

"$binary" init cluster.toml >nodes.log 2>&1
for config in deployment/hosts/10.0.0.100/*/registry.toml; do "$binary" registry --config "$config" 2>>nodes.log & done
for host in 1 2 3; do
  config=$(echo deployment/hosts/10.0.0.$host/*/server.toml)
  "$binary" server --config "$config" --format-only >>nodes.log 2>&1
  ip netns exec "host$host" "$binary" server --config "$config" 2>>nodes.log &
done
# shellcheck source=/dev/null
source deployment/environment.sh
"$binary" admin init-registry >>nodes.log 2>&1
echo ready | "$binary" append ready >>nodes.log

# Prints the time, and the counters of the queues into and out of each host.
print_counters() {
  date +%s.%N
  for host in 1 2 3; do
    tc -json -statistics qdisc show dev "port$host"
    tc -n "host$host" -json -statistics qdisc show dev uplink
  done
}

"$binary" bench --json --duration "${seconds}s" --verify-every 100 --before-command "touch started" "$@" >result.json &
bench_pid=$!
until [[ -f started ]]; do
  kill -0 "$bench_pid"
  sleep 0.05
done
sleep 0.5
print_counters >start.json
sleep "$((seconds - 1))"
print_counters >end.json
wait "$bench_pid"
jq -r --slurpfile before start.json --slurpfile after end.json '
  def rate($index; $key): ($after[$index][0][$key] - $before[$index][0][$key]) / ($after[0] - $before[0]);
  [(("appends_per_s", "mb_per_s", "p50_ms", "p99_ms", "small_p99_ms", "errors", "mismatches") as $key
    | select(.[$key] > 0) | "\($key)=\(.[$key] * 10 | round / 10)"),
   (range(1; 7) as $index | "\(["out", "in"][$index % 2])\(($index + 1) / 2 | floor)=\(rate($index; "bytes") / 1e6 | round)/\(rate($index; "packets") | round)"),
   "drops=\([range(1; 7) as $index | rate($index; "drops") | round] | join(","))"]
  | join(" ")' result.json
