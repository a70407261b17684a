#!/usr/bin/env bash
# Measures sync once per case, each on a new local cluster, and prints one line per figure.
# Usage: sync.sh CHAINSTORE WORK_DIRECTORY CASE...
#   put, sync, marker  store a finished tree of large files and one of small files
#   rclone             the same into MinIO with 4 drives; needs rclone and minio in PATH
#   latency            time from the settle time of a 1 GB file until its object exists
#   idle               CPU and memory while watching IDLE_FILES unchanged files
#   idle-marker        the same while waiting for a marker
# WORK_DIRECTORY keeps the generated sources for later calls. The ports from 7100 and 19000 must be free.
set -euo pipefail
chainstore=$(realpath "${1:?CHAINSTORE is required}")
mkdir -p "${2:?WORK_DIRECTORY is required}"
cd "$2"
shift 2
: "${LARGE_FILES:=8}" "${SMALL_FILES:=20000}" "${IDLE_FILES:=1000000}" "${IDLE_SECONDS:=180}"
export CHAINSTORE_STATE_DIR=$PWD/state
server_pid='' watch_pid=''

stop_processes() {
  for pid in $watch_pid $server_pid; do
    kill "$pid" 2>/dev/null || true
    wait "$pid" || true
  done
  server_pid='' watch_pid=''
  rm -rf data state
}
trap stop_processes EXIT

wait_until() {
  for _ in {1..12000}; do
    "$@" >/dev/null 2>&1 && return
    sleep 0.05
  done
  echo "timeout: $*" >&2
  return 1
}

start_cluster() {
  "$chainstore" dev --dir data >cluster.log 2>&1 &
  server_pid=$!
  wait_until test -e data/cluster.json
}

# MinIO syncs each object before it answers. MINIO_CI_CD allows drives on one filesystem.
start_minio() {
  MINIO_ROOT_USER=benchmark MINIO_ROOT_PASSWORD=benchmark-only MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CI_CD=on \
    minio server --address 127.0.0.1:19000 --certs-dir data/certs "$PWD/data/drive{0...3}" >minio.log 2>&1 &
  server_pid=$!
  wait_until run_rclone mkdir :s3:bucket --retries 1 --low-level-retries 1
}

run_rclone() {
  rclone --config /dev/null --s3-provider Minio --s3-endpoint http://127.0.0.1:19000 \
    --s3-access-key-id benchmark --s3-secret-access-key benchmark-only "$@"
}

# generate_tree DIRECTORY FILE_COUNT FILE_BYTES makes a subdirectory for each 100 files.
generate_tree() {
  [[ -e $1/done ]] && return
  python3 - "$@" <<'PYTHON'
import os, sys
directory, file_count, file_bytes = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
for index in range(file_count):
    os.makedirs(f"{directory}/{index // 100}", exist_ok=True)
    with open(f"{directory}/{index // 100}/{index}", "wb") as file:
        file.write(os.urandom(file_bytes))
PYTHON
  touch "$1/done"
  sync --file-system "$1"
}

print_rate() { awk -v label="$1" -v amount="$2" -v unit="$3" -v start="$4" -v end="$EPOCHREALTIME" 'BEGIN { printf "%s: %.0f %s\n", label, amount / (end - start), unit }'; }

# measure_trees LABEL COMMAND... calls COMMAND with a directory and a name.
measure_trees() {
  local label=$1 start
  shift
  start=$EPOCHREALTIME
  "$@" large >/dev/null
  print_rate "$label, large" $((LARGE_FILES * 250)) MB/s "$start"
  start=$EPOCHREALTIME
  "$@" small >/dev/null
  print_rate "$label, small" "$SMALL_FILES" files/s "$start"
}

store_with_put() { "$chainstore" put -r "$1" "$1"; }
store_with_sync() { "$chainstore" sync "$1" "$1" --settle 0s --assume-complete; }
store_with_marker() { "$chainstore" sync "$1" "$1" --settle 0s --marker 'done'; }
store_with_rclone() { run_rclone copy "$2" ":s3:bucket/$1/$2" --transfers "$1" --s3-no-check-bucket; }

measure_latency() {
  rm -rf live
  mkdir live
  "$chainstore" sync live live --watch --assume-complete --settle 5s >/dev/null 2>&1 &
  watch_pid=$!
  head -c 1000000000 /dev/urandom >live/file
  local start=$EPOCHREALTIME
  wait_until curl --silent --fail --head --noproxy '*' http://127.0.0.1:7101/v1/objects/live/file
  awk -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN { printf "latency: %.1f s after the settle time\n", end - start - 5 }'
}

read_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$watch_pid/stat"; }
has_stored_all() { sleep 1 && (($(wc -l <idle.log) > IDLE_FILES)); }

measure_idle() {
  generate_tree idle "$IDLE_FILES" 0
  "$chainstore" sync idle idle --watch --assume-complete --settle 1s >idle.log &
  watch_pid=$!
  wait_until has_stored_all
  print_idle_usage idle
}

# Small files are not staged, so nothing reports the end of the first scan.
measure_idle_marker() {
  generate_tree idle "$IDLE_FILES" 0
  "$chainstore" sync idle idle --watch --marker absent 2>idle.log &
  watch_pid=$!
  wait_until grep 'does not exist yet' idle.log
  sleep 60
  print_idle_usage idle-marker
}

print_idle_usage() {
  local ticks
  ticks=$(read_cpu_ticks)
  sleep "$IDLE_SECONDS"
  awk -v label="$1" -v ticks=$(($(read_cpu_ticks) - ticks)) -v limit=$((IDLE_SECONDS * $(getconf CLK_TCK))) \
    '/VmHWM/ { peak = $2 } /VmRSS/ { printf "%s: %.1f%% of a core, %d MiB, peak %d MiB\n", label, 100 * ticks / limit, $2 / 1024, peak / 1024 }' "/proc/$watch_pid/status"
}

for case_name in "$@"; do
  if [[ $case_name != latency && $case_name != idle* ]]; then
    generate_tree large "$LARGE_FILES" 250000000
    generate_tree small "$SMALL_FILES" 4096
  fi
  case $case_name in
    put | sync | marker)
      start_cluster
      measure_trees "$case_name" "store_with_$case_name"
      ;;
    rclone)
      start_minio
      for transfer_count in ${RCLONE_TRANSFERS:-4 32}; do
        measure_trees "rclone --transfers $transfer_count" store_with_rclone "$transfer_count"
      done
      ;;
    latency | idle | idle-marker)
      start_cluster
      "measure_${case_name/-/_}"
      ;;
    *)
      echo "unknown case $case_name" >&2
      exit 2
      ;;
  esac
  stop_processes
done
