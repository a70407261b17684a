#!/usr/bin/env bash
# Prints one line for each main figure of one chain, in about 2 minutes. To find a regression,
# run it with two binaries in turn, at least three times. Needs jq, 20,000 descriptors and 60 GB of tmpfs.
# Usage: main-figures.sh BINARY TMPFS_DIRECTORY DISK_DIRECTORY [CASE_PATTERN]
set -euo pipefail
binary=$1 tmpfs_directory=$2 disk_directory=$3 case_pattern=${4:-.}
production_flags="--secure --archive-disks 2"

# Usage: measure_case NAME DEV_FLAGS DIRECTORY SECONDS BENCH_FLAGS...
measure_case() {
  [[ $1 =~ $case_pattern ]] || return 0
  printf '%s: ' "$1"
  DEV_FLAGS=$2 "$(dirname "$0")/measure.sh" "$binary" "$3" 1 "$4" --verify-every "${VERIFY_INTERVAL:-20}" "${@:5}"
}

measure_case 4k "" "$tmpfs_directory" 8 --profile 4k --connections 512 --zipf 1
measure_case 4k-disk "" "$disk_directory" 5 --profile 4k --connections 512 --zipf 1
measure_case one-client-disk "" "$disk_directory" 5 --profile 4k --connections 1
measure_case mixed-tls "$production_flags" "$tmpfs_directory" 10 --profile mixed --connections 512 --zipf 1
measure_case 8m-tls "$production_flags" "$tmpfs_directory" 6 --profile 8m --connections 16
measure_case reads-tls "$production_flags" "$tmpfs_directory" 8 --profile 4k --connections 256 --read-fraction 1 --data-set-bytes 1GB
measure_case reads-pipelined-tls "$production_flags" "$tmpfs_directory" 8 --profile 4k --connections 64 --in-flight 16 --read-fraction 1 --data-set-bytes 1GB
PROCESS_COUNT=2 measure_case 9000-tls --secure "$tmpfs_directory" 20 --profile mixed --connections 4500 --zipf 1
# The ingest is half of mixed-tls. The reads have twice its bytes, and go to random earlier blobs.
VERIFY_INTERVAL=1 measure_case reads-beside-ingest "$production_flags" "$tmpfs_directory" 20 --profile mixed --connections 512 --zipf 1 --rate "${INGEST_RATE:-40000}" --read-fraction 0.667
