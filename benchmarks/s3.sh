#!/usr/bin/env bash
# Compares the S3 interface with the Go client, and its 4 KiB puts with MinIO and SeaweedFS.
# The systems take turns on the filesystem of DIRECTORY. Each run starts with an empty store.
# Usage: benchmarks/s3.sh DIRECTORY [large] [chainstore] [minio] [seaweedfs]
# It needs bin/chainstore and bin/s3bench, and minio and weed on PATH (conda-forge: minio-server, seaweedfs).
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
directory=${1:?DIRECTORY is required}/s3bench-$$
shift
pids=()

stop_servers() {
  if ((${#pids[@]} > 0)); then kill "$1" "${pids[@]}" 2>/dev/null || true; fi
  wait 2>/dev/null
  pids=()
  rm -rf "$directory"
}
trap 'stop_servers -TERM' EXIT

start_server() {
  "$@" >>"$directory/log" 2>&1 &
  pids+=($!)
}

wait_until() {
  local deadline=$((SECONDS + 40))
  while ((SECONDS < deadline)); do
    if "$@" >/dev/null 2>&1; then return; fi
    sleep 0.1
  done
  tail "$directory/log" >&2
  return 1
}

fetch() { curl --silent --fail --noproxy '*' --max-time 2 "$1"; }

start_chainstore() {
  start_server "$root/bin/chainstore" dev --s3 --chains "$1" --dir "$directory/cluster" --base-port 7100
  wait_until test -f "$directory/cluster/cluster.json"
  s3=$(grep -oP '"s3_address": "\K[^"]+' "$directory/cluster/cluster.json" | head -1)
}

# One process with 4 drives: 2 data and 2 parity shards, each synced. It survives as many lost drives as 3 copies.
start_minio() {
  s3=127.0.0.1:19000
  MINIO_ROOT_USER=benchmark MINIO_ROOT_PASSWORD=benchmark-only MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off MINIO_CI_CD=on \
    start_server minio server --address $s3 --certs-dir "$directory/certs" "$directory/drive{0...3}"
  wait_until fetch http://$s3/minio/health/cluster
}

# 3 volume servers hold a copy each, with fsync. The filer keeps one copy of the names.
start_seaweedfs() {
  s3=127.0.0.1:18333
  local weed=(weed -logdir="$directory") loopback=(-ip=127.0.0.1 -ip.bind=127.0.0.1) master=127.0.0.1:19333
  mkdir "$directory"/{master,filer,volume0,volume1,volume2}
  start_server "${weed[@]}" master "${loopback[@]}" -port=19333 -peers=none -telemetry=false -mdir="$directory/master" -defaultReplication=002
  wait_until fetch http://$master/dir/status
  for index in 0 1 2; do
    start_server "${weed[@]}" volume "${loopback[@]}" -port=$((18080 + index)) -master=$master -dir="$directory/volume$index" -max=100 -preStopSeconds=0
  done
  wait_until fetch http://$master/dir/assign
  AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark-only \
    start_server "${weed[@]}" filer "${loopback[@]}" -port=18888 -master=$master -defaultStoreDir="$directory/filer" -s3 -s3.port=18333 -s3.ip.bind=127.0.0.1
  wait_until fetch http://$s3/healthz
  echo "fs.configure -locationPrefix=/buckets/ -replication=002 -fsync -apply" | "${weed[@]}" shell -master=$master -filer=127.0.0.1:18888 2>&1 | grep '"fsync": *true' >/dev/null
}

for system in "$@"; do
  mkdir -p "$directory"
  if [[ $system == large ]]; then
    start_chainstore 2
    echo "large: $("$root/bin/s3bench" -s3 "$s3" -endpoint 127.0.0.1:7100 -size "${SIZE_BYTES:-2000000000}")"
  else
    "start_$system" 1
    # SeaweedFS fails puts while it creates the volumes of a bucket.
    wait_until "$root/bin/s3bench" -s3 "$s3" -writers 1 -duration 200ms
    wait_until "$root/bin/s3bench" -s3 "$s3" -duration 500ms
    echo "$system: $(for writers in 1 64 256; do echo -n "writers=$writers $("$root/bin/s3bench" -s3 "$s3" -writers $writers -duration 3s); "; done)"
  fi
  # dev must stop its children. The others would wait for their peers.
  if [[ $system == minio || $system == seaweedfs ]]; then stop_servers -KILL; else stop_servers -TERM; fi
done
