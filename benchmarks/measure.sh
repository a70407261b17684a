#!/usr/bin/env bash
# Runs `chainstore bench` on a fresh local cluster, and prints its figures with the servers'
# CPU time per operation, their highest peak memory, and the bytes that they wrote per
# payload byte and replica. Needs jq.
# Usage: measure.sh BINARY PARENT_DIRECTORY CHAIN_COUNT SECONDS [BENCH_FLAGS...]
# BASE_PORT (7100) and SETUP_SECONDS (2; time to connect and to write a data set) may be set.
set -euo pipefail
binary=$1 chain_count=$3 seconds=$4 base_port=${BASE_PORT:-7100}
directory=$(mktemp -d -p "$2")
shift 4

"$binary" dev --dir "$directory" --chains "$chain_count" --base-port "$base_port" >"$directory/dev.log" 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
until [[ -f $directory/cluster.json ]]; do
  kill -0 "$cluster_pid"
  sleep 0.1
done
mapfile -t server_directories < <(jq -r '.nodes[] | select(.kind == "server") | "/proc/\(.pid)"' "$directory/cluster.json")

# Prints the servers' CPU ticks and the bytes that they sent to block devices.
print_counters() {
  awk 'FILENAME ~ /stat$/ { ticks += $14 + $15 } $1 == "write_bytes:" { bytes += $2 } END { printf "%.0f %.0f\n", ticks, bytes }' \
    "${server_directories[@]/%//stat}" "${server_directories[@]/%//io}"
}

start_time=$(($(date +%s) + ${SETUP_SECONDS:-2}))
"$binary" bench --endpoints "127.0.0.1:$base_port" --json --start-at "$start_time" --duration "${seconds}s" "$@" >"$directory/result.json" &
bench_pid=$!
sleep "$(awk -v start="$start_time" -v now="$(date +%s.%N)" 'BEGIN { print start - now }')"
read -r start_ticks start_bytes < <(print_counters)
sleep "$seconds"
read -r end_ticks end_bytes < <(print_counters)
wait "$bench_pid"

peak_kib=$(awk '$1 == "VmHWM:" && $2 > peak { peak = $2 } END { print peak }' "${server_directories[@]/%//status}")
jq -r --argjson cpu_us $(((end_ticks - start_ticks) * 1000000 / $(getconf CLK_TCK))) --argjson bytes $((end_bytes - start_bytes)) \
  --argjson seconds "$seconds" --argjson peak_kib "$peak_kib" '
  .cpu_us = $cpu_us / ($seconds * (.appends_per_s + .reads_per_s)) | .peak_mib = $peak_kib / 1024
  | .amplification = if .mb_per_s > 0 then $bytes / (3e6 * $seconds * .mb_per_s) else 0 end
  | [("appends_per_s", "mb_per_s", "p50_ms", "p99_ms", "small_p99_ms", "small_p999_ms", "reads_per_s", "read_p99_ms",
      "cpu_us", "peak_mib", "amplification", "errors", "mismatches") as $key
     | select(.[$key] > 0) | "\($key)=\(.[$key] | if . < 100 then . * 100 | round / 100 else round end)"]
  | join(" ")' "$directory/result.json"
