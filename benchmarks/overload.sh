#!/usr/bin/env bash
# Prints the goodput of one chain with TLS and 4 KiB appends: in a closed loop, with three times that rate offered, and with
# 19,000 connections. It then prints a quiet token's p99 alone and beside a flooding one. Needs jq and 20,000 descriptors.
# Usage: overload.sh BINARY TMPFS_DIRECTORY [CASE_PATTERN]
# Environment: BASE_PORT (7100); DURATION_SECONDS (6).
set -euo pipefail
binary=$1 parent_directory=$2 case_pattern=${3:-.} base_port=${BASE_PORT:-7100} seconds=${DURATION_SECONDS:-6}
bench_flags=(--profile 4k --zipf 1 --verify-every 100)

# Usage: measure_case NAME SECONDS BENCH_FLAGS...
measure_case() {
  printf '%s: ' "$1"
  DEV_FLAGS=--secure "$(dirname "$0")/measure.sh" "$binary" "$parent_directory" 1 "$2" "${bench_flags[@]}" "${@:3}"
}

closed_loop=$(measure_case closed-loop "$seconds" --connections 512)
echo "$closed_loop"
[[ $closed_loop =~ appends_per_s=([0-9]+) ]]
capacity=${BASH_REMATCH[1]}
if [[ triple-rate =~ $case_pattern ]]; then measure_case triple-rate $((seconds / 2)) --connections 512 --rate $((3 * capacity)); fi
if [[ 19000-connections =~ $case_pattern ]]; then PROCESS_COUNT=4 measure_case 19000-connections "$seconds" --connections 4750; fi
[[ quiet-token =~ $case_pattern ]] || exit 0

source "$(dirname "$0")/start-cluster.sh"
start_cluster "$parent_directory" --chains 1 --secure
export CHAINSTORE_CA_FILE=$directory/authority/ca.crt CHAINSTORE_ENDPOINTS=127.0.0.1:$base_port
for lab in quiet flood; do
  "$binary" admin token create "$directory/$lab.token" --deployment "$directory" --role read-append --scope "$lab" >/dev/null
done

# Usage: run_lab NAME BENCH_FLAGS...
run_lab() { "$binary" bench --token-file "$directory/$1.token" --prefix "$1/$RANDOM" --json "${bench_flags[@]}" "${@:2}"; }

measure_quiet_p99() { run_lab quiet --connections 8 --rate 500 --duration "$((seconds - 2))s" | jq .p99_ms; }

alone_ms=$(measure_quiet_p99)
run_lab flood --connections 512 --in-flight 16 --duration "${seconds}s" --before-command "touch '$directory/flooding'" >"$directory/flood.json" &
flood_pid=$!
until [[ -f $directory/flooding ]]; do
  kill -0 "$flood_pid"
  sleep 0.1
done
beside_ms=$(measure_quiet_p99)
wait "$flood_pid"
echo "quiet-token: alone_p99_ms=$alone_ms beside_p99_ms=$beside_ms flood_appends_per_s=$(jq '.appends_per_s | round' "$directory/flood.json")"
