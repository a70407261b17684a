#!/usr/bin/env bash
# Mirrors one chain with TLS into a directory, repairs one server from its peers, and then destroys
# the chain and restores it. Prints the rate and the agent's cost of each step. Needs jq.
# Usage: mirror.sh BINARY PARENT_DIRECTORY LOAD_SECONDS
# Environment: BASE_PORT (7100); PACK_SIZE (64MiB), which keeps all data in chunks if it exceeds the load.
set -euo pipefail
binary=$(realpath "$1") load_seconds=$3 base_port=${BASE_PORT:-7100}
directory=$(mktemp -d -p "$2")
declare -A pids
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
cd "$directory"

start_node() {
  "$binary" "$1" --config "deployment/hosts/localhost/$2/$1.toml" 2>>nodes.log &
  pids[$2]=$!
}

start_empty_server() {
  "$binary" server --config "deployment/hosts/localhost/$1/server.toml" --format-only --format-empty 2>>nodes.log
  start_node server "$1"
}

destroy_server() {
  kill -KILL "${pids[$1]}"
  wait "${pids[$1]}" 2>/dev/null || true
  rm -rf "log/$1" "archive/$1"
}

start_agent() {
  "$binary" mirror run "${store_flags[@]}" --token-file mirror.token 2>>agent.log &
  pids[agent]=$!
}

stop_agent() {
  kill "${pids[agent]}"
  wait "${pids[agent]}" || true
}

# Usage: wait_until_complete SERVER_COUNT. It returns once that many servers have all that was stored.
wait_until_complete() {
  until "$binary" status --json 2>/dev/null |
    jq -e --argjson bytes "$stored_bytes" "[.servers[] | select(.missing_bytes == 0 and .stored_bytes >= \$bytes)] | length >= $1" >/dev/null; do
    sleep 0.1
  done
}

# Usage: print_step NAME START_TIME [with_agent]
print_step() {
  local agent_files=()
  [[ -z ${3:-} ]] || agent_files=("/proc/${pids[agent]}/"{stat,io,status})
  awk -v name="$1" -v start="$2" -v end="$EPOCHREALTIME" -v bytes="$stored_bytes" -v ticks_per_second="$(getconf CLK_TCK)" '
    FILENAME ~ /stat$/ { ticks = $14 + $15 } { value[$1] = $2 }
    END {
      printf "%s: seconds=%.1f mb_per_s=%.0f", name, end - start, bytes / 1e6 / (end - start)
      if (ticks) printf " core_seconds_per_gb=%.2f read_bytes_per_byte=%.2f peak_mib=%.0f", ticks / ticks_per_second / (bytes / 1e9), value["rchar:"] / bytes, value["VmHWM:"] / 1024
      print ""
    }' "${agent_files[@]}" /dev/null
}

cat >cluster.toml <<END
name = "mirror"
[server]
pack-size = "${PACK_SIZE:-64MiB}"
[registry]
hosts = ["localhost"]
port = $base_port
directory = "$directory/registry"
[[host]]
name = "localhost"
port = $((base_port + 10))
servers = 3
disks = ["$directory/log"]
archive-disks = ["$directory/archive"]
END
"$binary" init cluster.toml >/dev/null 2>&1
# shellcheck source=/dev/null
. deployment/environment.sh
servers=(localhost-s0 localhost-s1 localhost-s2) store_flags=(--store store --key-file mirror.key)
start_node registry registry-0
for server in "${servers[@]}"; do start_empty_server "$server"; done
mkdir store
{
  "$binary" admin init-registry
  "$binary" bench --profile mixed --connections 32 --duration "${load_seconds}s"
  "$binary" mirror create-key mirror.key
  "$binary" mirror create-key escrow.key
  "$binary" admin token create mirror.token --role mirror
  "$binary" mirror enable "${store_flags[@]}" --escrow-key-file escrow.key
} >/dev/null
until "$binary" status --json | jq -e '[.servers[].counters.archived_bytes] | unique | length == 1' >/dev/null; do sleep 0.5; done
sleep 2
stored_bytes=$("$binary" status --json | jq '[.servers[].stored_bytes] | max')
echo "stored_mb=$((stored_bytes / 1000000))"

start_time=$EPOCHREALTIME
start_agent
"$binary" mirror wait
print_step upload "$start_time" with_agent
stop_agent

destroy_server localhost-s2
start_time=$EPOCHREALTIME
start_empty_server localhost-s2
wait_until_complete 3
print_step peer_repair "$start_time"

for server in "${servers[@]}"; do destroy_server "$server"; done
start_time=$EPOCHREALTIME
"$binary" mirror restore --chain 0 "${store_flags[@]}" --powered-off --wait 0 >/dev/null
for server in "${servers[@]}"; do start_empty_server "$server"; done
echo first | "$binary" append restored >/dev/null
print_step first_append "$start_time" | cut -d ' ' -f 1,2
start_time=$EPOCHREALTIME
start_agent
wait_until_complete 1
print_step restore_of_one_server "$start_time" with_agent
wait_until_complete 3
print_step restore_of_all_servers "$start_time" with_agent
