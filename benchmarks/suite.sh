#!/usr/bin/env bash
# Runs the cases of docs/performance.md once, each on a fresh cluster, and prints a line for each.
# Usage: suite.sh BINARY GROUP...
# A GROUP is appends, scale, memory, reads, tls, latency, device or sustained; the last two need fio.
# Environment: DISK_DIRECTORY (/var/tmp) and TMPFS_DIRECTORY (/dev/shm), each with 25 GB free; sustained needs 50 GB.
# CASE_PATTERN, a regular expression, selects cases by name.
set -euo pipefail
binary=${1:?BINARY is required} disk=${DISK_DIRECTORY:-/var/tmp} tmpfs=${TMPFS_DIRECTORY:-/dev/shm}
case_pattern=${CASE_PATTERN:-.}
synced_append_flags=(--rw=write --numjobs=3 --fallocate=none --create_on_open=1 --fdatasync=1)
shift

# Usage: run_case NAME PARENT_DIRECTORY CHAIN_COUNT SECONDS PROFILE CONNECTIONS [BENCH_FLAGS...]
run_case() {
  local figures
  [[ $1 =~ $case_pattern ]] || return 0
  figures=$("$(dirname "$0")/measure.sh" "$binary" "$2" "$3" "$4" --profile "$5" --connections "$6" --verify-every 100 "${@:7}") || exit_code=1
  echo "$1 $figures"
}

# Usage: run_fio NAME PARENT_DIRECTORY [FIO_FLAGS...]
run_fio() {
  local directory
  [[ $1 =~ $case_pattern ]] || return 0
  directory=$(mktemp -d -p "$2")
  fio --name=job --directory="$directory" --group_reporting --output-format=json --runtime=2 "${@:3}" |
    jq -r --arg name "$1" '.jobs[0] | "\($name) iops=\(.read.iops + .write.iops | round) mb_per_s=\((.read.bw_bytes + .write.bw_bytes) / 1e6 | round)"'
  rm -r "$directory"
}

run_appends() {
  run_case 4k "$disk" 1 3 4k 512 --zipf 1
  run_case 4k-pipelined "$disk" 1 2 4k 8 --in-flight 64 --prefixes 512 --zipf 1
  run_case mixed "$disk" 1 3 mixed 512 --zipf 1
  run_case 1m "$disk" 1 3 1m 64 --zipf 1
  run_case mixed-tmpfs "$tmpfs" 1 3 mixed 512 --zipf 1
  run_case one-client "$disk" 1 2 4k 1
  run_case open-loop "$disk" 1 6 mixed 450 --zipf 1 --rate 7500 --read-fraction 0.1 --large-blob-rate 1
}

run_scale() {
  local flag profile
  for flag in '' --secure; do
    for profile in 4k mixed; do
      DEV_FLAGS=$flag PROCESS_COUNT=3 run_case "20-chains-$profile$flag" "$tmpfs" 20 3 "$profile" 3000 --zipf 0.5
    done
  done
  run_case 20-chains-average "$disk" 20 5 mixed 450 --rate 7100
  run_case 8m-one-prefix "$tmpfs" 4 2 8m 1 --in-flight 16 --prefixes 1
}

run_memory() {
  GOMAXPROCS=8 PROCESS_COUNT=2 run_case 19000-connections "$disk" 1 4 mixed 9500 --zipf 1 --timeout 6s
  run_case overload "$disk" 1 2 8m 256
}

# Appends bypass the page cache, so a large data set is uncached at first.
run_reads() {
  run_case cached-4k "$disk" 1 2 4k 256 --read-fraction 1 --data-set-bytes 16MB
  run_case cold-4k "$disk" 1 1 4k 256 --read-fraction 1 --data-set-bytes 2GB
  run_case cold-1m "$disk" 1 1 1m 16 --read-fraction 1 --data-set-bytes 5GB
  run_case cold-interleaved "$disk" 1 1 4k 64 --in-flight 1 --prefixes 256 --read-fraction 1 --data-set-bytes 3GB --read-bytes 1MiB
}

run_tls() {
  local flag
  for flag in '' --secure; do
    DEV_FLAGS=$flag run_case "4k$flag" "$tmpfs" 1 2 4k 256
    DEV_FLAGS=$flag run_case "8m$flag" "$tmpfs" 1 2 8m 8
  done
}

run_latency() {
  local rate
  for rate in 1000 10000 25000 40000 55000 70000; do run_case "4k-$rate" "$disk" 1 2 4k 512 --zipf 1 --rate "$rate"; done
  for rate in 1000 7500 15000 25000 35000; do run_case "mixed-$rate" "$disk" 1 2 mixed 512 --zipf 1 --rate "$rate"; done
}

run_device() {
  local append=("${synced_append_flags[@]}" --size=3g)
  local read=(--rw=randread --size=2g --direct=1 --ioengine=io_uring --time_based)
  run_fio synced-4k "$disk" "${append[@]}" --direct=1 --bs=4k
  run_fio synced-512k "$disk" "${append[@]}" --direct=1 --bs=512k
  run_fio synced-4m "$disk" "${append[@]}" --direct=1 --bs=4m
  run_fio tmpfs-1m "$tmpfs" "${append[@]}" --bs=1m
  run_fio random-4k "$disk" "${read[@]}" --bs=4k --iodepth=256
  run_fio random-1m "$disk" "${read[@]}" --bs=1m --iodepth=16
}

# A virtual disk may be much slower after its first seconds of writes.
run_sustained() {
  run_fio sustained-fio "$disk" "${synced_append_flags[@]}" --direct=1 --bs=4m --size=14g --runtime=40
  run_case sustained-mixed "$disk" 1 40 mixed 512 --zipf 1 --max-bytes 15GB
  run_case sustained-4k "$disk" 1 40 4k 512 --zipf 1
  run_case sustained-one-client "$disk" 1 40 4k 1
  run_case sustained-average "$disk" 20 40 mixed 450 --rate 7100
  run_sustained_reads
}

# The reads would soon bring the whole data set into the page cache, so the log is evicted twice a second.
run_sustained_reads() {
  local directory
  directory=$(mktemp -d -p "$disk")
  while [[ -d $directory ]]; do
    find "$directory" -path '*/logs/*.log' -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
    sleep 0.5
  done &
  run_case sustained-cold-4k "$directory" 1 40 4k 256 --read-fraction 1 --data-set-bytes 2GB
  rmdir "$directory"
  wait
}

exit_code=0
for group in "$@"; do "run_$group"; done
exit "$exit_code"
