#!/usr/bin/env bash
# Prints one line for each main figure of one chain, in about 4 minutes. To find a regression,
# run it with two binaries in turn, at least three times. Needs jq, 20,000 descriptors and 60 GB of tmpfs.
# Usage: main-figures.sh BINARY TMPFS_DIRECTORY DISK_DIRECTORY [CASE_PATTERN]
set -euo pipefail
binary=$1 tmpfs_directory=$2 disk_directory=$3 case_pattern=${4:-.}
production_flags="--secure --archive-disks 2"

# Usage: measure_case NAME DEV_FLAGS DIRECTORY SECONDS BENCH_FLAGS...
measure_case() {
  [[ $1 =~ $case_pattern ]] || return 0
  printf '%s: ' "$1"
  DEV_FLAGS=$2 "$(dirname "$0")/measure.sh" "$binary" "$3" 1 "$4" --verify-every 20 "${@:5}"
}

measure_case 4k "" "$tmpfs_directory" 8 --profile 4k --connections 512 --zipf 1
measure_case mixed "" "$tmpfs_directory" 8 --profile mixed --connections 512 --zipf 1
measure_case 4k-disk "" "$disk_directory" 5 --profile 4k --connections 512 --zipf 1
measure_case one-client-disk "" "$disk_directory" 5 --profile 4k --connections 1
measure_case 4k-tls "$production_flags" "$tmpfs_directory" 8 --profile 4k --connections 512 --zipf 1
measure_case mixed-tls "$production_flags" "$tmpfs_directory" 10 --profile mixed --connections 512 --zipf 1
measure_case 8m-tls "$production_flags" "$tmpfs_directory" 6 --profile 8m --connections 16
measure_case reads-tls "$production_flags" "$tmpfs_directory" 8 --profile 4k --connections 256 --read-fraction 1 --data-set-bytes 1GB
measure_case reads-pipelined-tls "$production_flags" "$tmpfs_directory" 8 --profile 4k --connections 64 --in-flight 16 --read-fraction 1 --data-set-bytes 1GB
PROCESS_COUNT=2 measure_case 9000-tls --secure "$tmpfs_directory" 20 --profile mixed --connections 4500 --zipf 1
PROCESS_COUNT=2 measure_case 9000-half-load --secure "$tmpfs_directory" 20 --profile mixed --connections 4500 --zipf 1 \
  --rate 22000 --read-fraction 0.1 --large-blob-rate 1
measure_case average-load-disk "$production_flags" "$disk_directory" 20 --profile mixed --connections 450 --zipf 1 --rate 355
# The ingest is half of mixed-tls. Other processes read twice its bytes, in ranges of 1 MiB or in single blobs.
reader_flags="--profile mixed --read-fraction 1"
READER_FLAGS="$reader_flags --connections 64 --data-set-bytes 1GB --read-bytes 1MiB --rate 1100" \
  measure_case ranges-beside-ingest "$production_flags" "$tmpfs_directory" 20 --profile mixed --connections 512 --zipf 1 --rate 40000
READER_FLAGS="$reader_flags --connections 128 --data-set-bytes 500MB --rate 40000" PROCESS_COUNT=2 \
  measure_case blobs-beside-ingest "$production_flags" "$tmpfs_directory" 20 --profile mixed --connections 256 --zipf 1 --rate 20000
