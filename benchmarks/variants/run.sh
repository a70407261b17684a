#!/usr/bin/env bash
# Usage: run.sh CASE BINARY...  Each binary is in /tmp/bin. For measurement only.
case=$1 directory=/dev/shm seconds=3 flags="--profile 4k --connections 512"; shift
case $case in
  2048) export PROCESS_COUNT=2; flags="--profile 4k --connections 1024" ;;
  disk) directory=. ;;
  lone) directory=. seconds=2 flags="--profile 4k --connections 1" ;;
  tls) export DEV_FLAGS=--secure; flags="--profile mixed --connections 512" ;;
  7500) export DEV_FLAGS=--secure; flags="--profile mixed --connections 512 --rate 7500" ;;
  9000) export DEV_FLAGS=--secure PROCESS_COUNT=2; seconds=4 flags="--profile mixed --connections 4500" ;;
  8m) export DEV_FLAGS=--secure; seconds=2 flags="--profile 8m --connections 16" ;;
  reads) export DEV_FLAGS=--secure; seconds=2 flags="--profile 4k --connections 256 --read-fraction 1 --data-set-bytes 300MB" ;;
esac
for binary in "$@"; do
  echo "$case $binary: $(benchmarks/measure.sh "/tmp/bin/$binary" "$directory" 1 "$seconds" --verify-every 100 --zipf 1 $flags 2>&1 |
    sed -E 's/((read_)?mb_per_s|small_p[0-9]+_ms|amplification|peak_mib)=[0-9.]+ ?//g; s/(appends|reads)_per_s=//; s/_ms|read_//g')"
done
