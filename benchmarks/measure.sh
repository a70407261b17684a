#!/usr/bin/env bash
# Runs `chainstore bench` on a fresh local cluster, and prints its figures with the servers'
# CPU time per operation, their highest peak memory, and the device bytes that they wrote per
# payload byte and replica. Needs jq.
# Usage: measure.sh BINARY PARENT_DIRECTORY CHAIN_COUNT SECONDS [BENCH_FLAGS...]
# Environment: BASE_PORT (7100); DEV_FLAGS for `chainstore dev`; PROCESS_COUNT (1), the number
# of bench processes, whose rates are added and whose highest latencies are printed; READER_FLAGS,
# which starts as many processes again, with those flags instead of BENCH_FLAGS.
set -euo pipefail
binary=$1 chain_count=$3 seconds=$4 base_port=${BASE_PORT:-7100} process_count=${PROCESS_COUNT:-1}
read -ra dev_flags <<<"${DEV_FLAGS:-}"
read -ra reader_flags <<<"${READER_FLAGS:-}"
source "$(dirname "$0")/start-cluster.sh"
start_cluster "$2" --chains "$chain_count" "${dev_flags[@]}"
shift 4
bench_pids=()
mapfile -t server_directories < <(jq -r '.nodes[] | select(.kind == "server") | "/proc/\(.pid)"' "$directory/cluster.json")

# Prints the servers' CPU ticks and the bytes that they wrote to and read from block devices.
print_counters() {
  awk 'FILENAME ~ /stat$/ { ticks += $14 + $15 } { sum[$1] += $2 }
    END { printf "%.0f %.0f %.0f\n", ticks, sum["write_bytes:"], sum["read_bytes:"] }' \
    "${server_directories[@]/%//stat}" "${server_directories[@]/%//io}"
}

if [[ -f $directory/admin.token ]]; then
  export CHAINSTORE_CA_FILE=$directory/authority/ca.crt CHAINSTORE_TOKEN_FILE=$directory/admin.token
fi

# Each process connects, writes its data set, and then waits until the file `start` exists.
for ((index = 0; index < process_count * (${#reader_flags[@]} > 0 ? 2 : 1); index++)); do
  if ((index == process_count)); then set -- "${reader_flags[@]}"; fi
  "$binary" bench --endpoints "127.0.0.1:$base_port" --json --duration "${seconds}s" "$@" >"$directory/result$index.json" \
    --before-command "cd '$directory' && touch ready$index && while [ -e ready$index ] && [ ! -e start ]; do sleep 0.01; done" &
  bench_pids+=($!)
done
for index in "${!bench_pids[@]}"; do
  until [[ -f $directory/ready$index ]]; do
    kill -0 "${bench_pids[index]}"
    sleep 0.1
  done
done
read -r start_ticks start_bytes start_read_bytes < <(print_counters)
touch "$directory/start"
sleep "$seconds"
read -r end_ticks end_bytes end_read_bytes < <(print_counters)
exit_code=0
for pid in "${bench_pids[@]}"; do wait "$pid" || exit_code=$?; done

peak_kib=$(awk '$1 == "VmHWM:" && $2 > peak { peak = $2 } END { print peak }' "${server_directories[@]/%//status}")
jq -rs --argjson cpu_us $(((end_ticks - start_ticks) * 1000000 / $(getconf CLK_TCK))) --argjson bytes $((end_bytes - start_bytes)) \
  --argjson seconds "$seconds" --argjson peak_kib "$peak_kib" --argjson read_bytes $((end_read_bytes - start_read_bytes)) '
  map(to_entries[]) | group_by(.key)
  | map(.[0].key as $key | {($key): (map(.value) | if $key | endswith("_ms") then max else add end)}) | add
  | .cpu_us = $cpu_us / ($seconds * (.appends_per_s + .reads_per_s)) | .peak_mib = $peak_kib / 1024
  | .amplification = if .mb_per_s > 0 then $bytes / (3e6 * $seconds * .mb_per_s) else 0 end
  | .device_read_mb_per_s = if .reads_per_s > 0 then $read_bytes / (1e6 * $seconds) else 0 end
  | [("appends_per_s", "mb_per_s", "p50_ms", "p99_ms", "small_p99_ms", "small_p999_ms", "reads_per_s", "read_mb_per_s",
      "device_read_mb_per_s", "read_p50_ms", "read_p99_ms", "cpu_us", "peak_mib", "amplification", "errors", "mismatches") as $key
     | select(.[$key] > 0) | "\($key)=\(.[$key] | if . < 100 then . * 100 | round / 100 else round end)"]
  | join(" ")' "$directory"/result*.json
exit "$exit_code"
