#!/usr/bin/env bash
# Prints one line for each figure of one stream writer and its readers, with TLS. Each case has a new cluster.
# Needs jq, and about four times GIGABYTES of tmpfs.
# Usage: streams.sh BINARY TMPFS_DIRECTORY [CASE_PATTERN]
# Environment: BASE_PORT (7100), CHAINS (4), GIGABYTES of payload per case (16), FAULT_RATE of 8 MiB frames/s (150),
# and PYTHON, an interpreter with the package chainstore, NumPy and s3fs, which adds the cases python-*.
set -euo pipefail
binary=$1 parent=$2 case_pattern=${3:-.} base_port=${BASE_PORT:-7100} gigabytes=${GIGABYTES:-16}
source "$(dirname "$0")/start-cluster.sh"
TIMEFORMAT='%R %U %S'

# Usage: run_case NAME COMMAND...
run_case() (
  [[ $1 =~ $case_pattern ]] || exit 0
  start_cluster "$parent" --chains "${CHAINS:-4}" --secure ${PYTHON:+--s3}
  CHAINSTORE_ENDPOINTS=$(jq -r '.endpoints | join(",")' "$directory/cluster.json")
  export CHAINSTORE_ENDPOINTS CHAINSTORE_CA_FILE=$directory/authority/ca.crt CHAINSTORE_TOKEN_FILE=$directory/admin.token
  printf '%s: ' "$1"
  "${@:2}"
)

run_bench() {
  "$binary" bench --connections 1 --max-bytes "${gigabytes}GB" --json "$@" |
    jq -r '[("appends_per_s", "mb_per_s", "p50_ms", "p99_ms", "max_ms", "follow_p99_ms", "follow_max_ms", "errors", "mismatches") as $key
      | select(.[$key] > 0) | "\($key)=\(.[$key] | round)"] | join(" ")'
}

# Usage: print_rate NAME BYTES COMMAND...
print_rate() {
  { time "${@:3}" >/dev/null; } 2>&1 | awk -v name="$1" -v bytes="$2" '{ printf "%s_mb_per_s=%.0f (%.2f s, %.2f s of CPU) ", name, bytes / 1e6 / $1, $1, $2 + $3 }'
}

repeat_source() { for ((count = 0; count < gigabytes * 4; count++)); do cat "$directory/source"; done; }
stream_source() { repeat_source | "$binary" stream "$@"; }
scan_files() { "$binary" files camera --json | jq -r '.[] | "\(.name) 0 \(.size)"' | xargs -L1 "$binary" read; }
drain_cat() { "$binary" cat camera --framed | cat; }

measure_commands() {
  local bytes=$((gigabytes * 4 * 256 << 20))
  head -c 256M /dev/urandom >"$directory/source"
  print_rate stream "$bytes" stream_source camera --frame-size 8MiB
  print_rate scan "$bytes" scan_files
  print_rate cat "$bytes" "$binary" cat camera
  print_rate cat_to_pipe "$bytes" drain_cat
  echo
}

measure_spool() {
  head -c 256M /dev/urandom >"$directory/source"
  print_rate stream $((gigabytes * 4 * 256 << 20)) stream_source camera --frame-size 8MiB --spool "$directory/spool" --print-start
  echo
}

stream_small_frames() { head -c 640000000 /dev/zero | "$binary" stream camera --frame-size 64; }

measure_resume() {
  print_rate stream 640000000 stream_small_frames
  print_rate cat 640000000 "$binary" cat camera --position-file "$directory/position"
  print_rate resume 0 "$binary" cat camera --position-file "$directory/position"
  echo "position_bytes=$(wc -c <"$directory/position")"
}

pause_server() { kill -STOP "$1"; sleep 7; kill -CONT "$1"; }
kill_server() { kill -KILL "$1"; }
slow_server() { for _ in {1..25}; do kill -STOP "$1"; sleep 0.27; kill -CONT "$1"; sleep 0.01; done; }

# Usage: measure_fault FUNCTION ROLE_INDEX
measure_fault() {
  local name pid
  run_bench --stream --profile 8m --prefix fault --followers 1 --rate "${FAULT_RATE:-150}" --duration 11s &
  sleep 2
  # The chain that has most of the stream so far.
  name=$("$binary" files fault --json | jq -r 'max_by(.size).name')
  name=$("$binary" status --json | jq -r ".chains[$((16#${name:8:4}))].members[$2].name")
  pid=$(jq -r ".nodes[] | select(.name == \"$name\").pid" "$directory/cluster.json")
  "$1" "$pid"
  wait $!
}

run_python() {
  CHAINSTORE_URL=https://$(jq -r '.nodes[0].http_address' "$directory/cluster.json") AWS_ENDPOINT_URL=https://$(jq -r '.nodes[0].s3_address' "$directory/cluster.json") \
    AWS_CA_BUNDLE=$CHAINSTORE_CA_FILE AWS_SHARED_CREDENTIALS_FILE=$directory/admin.s3-credentials AWS_DEFAULT_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true \
    BINARY=$binary "$PYTHON" "$(dirname "$0")/python_package.py" "$@"
}

run_case 8m run_bench --stream --profile 8m
run_case 8m-unordered run_bench --profile 8m --in-flight 32 --verify-every 20
run_case 4k run_bench --stream --profile 4k
run_case follower run_bench --stream --profile 1m --rate 500 --duration 20s --followers 1
run_case commands measure_commands
run_case spool measure_spool
run_case resume measure_resume
for fault in pause kill slow; do
  run_case "$fault-head" measure_fault "${fault}_server" 0
  run_case "$fault-middle" measure_fault "${fault}_server" 1
  run_case "$fault-tail" measure_fault "${fault}_server" 2
done
if [[ -n ${PYTHON:-} ]]; then
  run_case python-8m run_python frames $((8 << 20)) $((gigabytes << 30))
  run_case python-4k run_python frames 4096 $((gigabytes << 28))
  run_case python-filesystem run_python filesystem
fi
