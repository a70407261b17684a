#!/usr/bin/env bash
# Mirrors one chain with TLS into a directory, repairs one server from its peers, and then destroys
# the chain and restores it. Prints the rate and the agent's cost of each step. Needs jq.
# Usage: mirror.sh BINARY PARENT_DIRECTORY LOAD_SECONDS
# Environment: MAX_BYTES (100GB) ends the load, and PROFILE (mixed) selects its blobs; see also mirror-common.sh.
source "$(dirname "$0")/mirror-common.sh"

destroy_server() {
  kill -KILL "${pids[$1]}"
  wait "${pids[$1]}" 2>/dev/null || true
  rm -rf "log/$1" "archive/$1"
}

# Usage: wait_until_complete SERVER_COUNT. It returns once that many servers have all that was stored.
wait_until_complete() {
  until "$binary" status --json 2>/dev/null |
    jq -e --argjson bytes "$stored_bytes" "[.servers[] | select(.missing_bytes == 0 and .stored_bytes >= \$bytes)] | length >= $1" >/dev/null; do
    sleep 0.1
  done
}

"$binary" bench --profile "${PROFILE:-mixed}" --connections 64 --duration "${load_seconds}s" --max-bytes "${MAX_BYTES:-100GB}" --verify-every 100 >/dev/null
until "$binary" status --json | jq -e '[.servers[].counters.archived_bytes] | unique | length == 1' >/dev/null; do sleep 0.5; done
sleep 2
stored_bytes=$("$binary" status --json | jq '[.servers[].stored_bytes] | max')
echo "stored_mb=$((stored_bytes / 1000000))"

start_time=$EPOCHREALTIME
start_agent
"$binary" mirror wait >/dev/null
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
