#!/usr/bin/env bash
# Times `chainstore put` and `get` of a 5 GB file and of 100,000 files of 4 KiB, on a fresh
# cluster of 2 chains, after `bench --profile 8m` on another one. Needs GNU time and jq.
# Usage: transfers.sh BINARY PARENT_DIRECTORY (with 30 GB free)
set -euo pipefail
binary=${1:?BINARY is required} parent_directory=${2:?PARENT_DIRECTORY is required} base_port=${BASE_PORT:-7100}
export CHAINSTORE_ENDPOINTS=127.0.0.1:$base_port
echo "bench $("$(dirname "$0")/measure.sh" "$binary" "$parent_directory" 2 2 --profile 8m --connections 16 --verify-every 100)"

directory=$(mktemp -d -p "$parent_directory")
"$binary" dev --dir "$directory/cluster" --base-port "$base_port" >"$directory/dev.log" 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
mkdir "$directory/tree"
head -c 500MB /dev/urandom >"$directory/random"
for _ in {1..10}; do cat "$directory/random"; done >"$directory/large"
head -c 409600000 "$directory/random" | split -b 4096 -a 4 - "$directory/tree/"

# Usage: time_command NAME ARGUMENTS...
time_command() {
  command time -o "$directory/time" -f "$1 seconds=%e peak_kib=%M" "$binary" "${@:2}" >/dev/null
  cat "$directory/time"
}

time_command put put "$directory/large" large
time_command get get large "$directory/large.copy"
time_command put-tree put -r "$directory/tree" tree
time_command get-tree get -r tree "$directory/tree.copy"
cmp "$directory/large" "$directory/large.copy"
diff -r "$directory/tree" "$directory/tree.copy"
