#!/usr/bin/env bash
# Times each way to read, and a boto3 upload, with TLS. The systems take turns, each with an empty store below DIRECTORY (8 GB).
# Usage: [CHAINS=1] [CASES=REGEXP] [DURATION=2s] [PORT_BASE=7100] benchmarks/interfaces.sh DIRECTORY [chainstore] [minio]
# CASES matches INTERFACE_CASE of interfacebench, "cli" and "python". It needs bin/chainstore and bin/interfacebench,
# and minio, openssl and a python with boto3, s3fs and aiohttp on PATH (conda-forge: minio-server).
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
directory=${1:?DIRECTORY is required}/interfaces-$$
shift
chainstore=${CHAINSTORE:-$root/bin/chainstore}
port=${PORT_BASE:-7100}
cases=${CASES:-.}
size_megabytes=500

wait_until() {
  local deadline=$((SECONDS + 40))
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS > deadline)); then tail "$directory/log" >&2 && return 1; fi
    sleep 0.1
  done
}

read_address() { grep -oP "\"$1\": \"\\K[^\"]+" "$directory/cluster/cluster.json" | head -1; }

start_chainstore() {
  "$chainstore" dev --s3 --secure --chains "${CHAINS:-1}" --dir "$directory/cluster" --base-port "$port" >"$directory/log" 2>&1 &
  server=$!
  wait_until grep -q 'Ctrl-C' "$directory/log"
  eval "$(grep '^  export ' "$directory/log")"
  export CHAINSTORE_URL=https://$(read_address http_address)
  addresses=(-http "$(read_address http_address)" -endpoint "${CHAINSTORE_ENDPOINTS%%,*}")
}

# One process with 4 drives: 2 data and 2 parity shards. It survives as many lost drives as 3 copies.
start_minio() {
  mkdir "$directory/certs"
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=minio -addext subjectAltName=IP:127.0.0.1 \
    -keyout "$directory/certs/private.key" -out "$directory/certs/public.crt" 2>/dev/null
  export AWS_ENDPOINT_URL=https://127.0.0.1:$port AWS_CA_BUNDLE=$directory/certs/public.crt AWS_DEFAULT_REGION=us-east-1
  export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark-only
  MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off MINIO_CI_CD=on \
    minio server --address "127.0.0.1:$port" --certs-dir "$directory/certs" "$directory/drive{0...3}" >"$directory/log" 2>&1 &
  server=$!
  wait_until curl --silent --fail --noproxy '*' --cacert "$AWS_CA_BUNDLE" "$AWS_ENDPOINT_URL/minio/health/cluster"
  addresses=()
}

# Prints the rate of a command that writes the bytes of the source file to the copy.
measure_copy() {
  local start=${EPOCHREALTIME/./}
  "${@:2}" >"$directory/copy"
  echo -n " $1 $((size_megabytes * 1000000 / (${EPOCHREALTIME/./} - start)))MB/s"
  cmp "$directory/source" "$directory/copy"
  rm "$directory/copy"
}

measure_commands() {
  "$chainstore" put "$directory/source" bench/cli >/dev/null
  "$chainstore" stream bench/frames --frame-size 1000000 <"$directory/source" >/dev/null
  echo -n cli
  measure_copy get "$chainstore" get bench/cli -
  measure_copy cat "$chainstore" cat bench/frames
  echo
}

for system in "$@"; do (
  mkdir -p "$directory"
  trap 'kill "$server"; wait; rm -rf "$directory"' EXIT
  "start_$system"
  echo "== $system"
  "$root/bin/interfacebench" -s3 "${AWS_ENDPOINT_URL#https://}" "${addresses[@]}" -cases "$cases" -duration "${DURATION:-2s}"
  if [[ cli =~ $cases || python =~ $cases ]]; then head -c "${size_megabytes}MB" /dev/urandom >"$directory/source"; fi
  if [[ cli =~ $cases && $system == chainstore ]]; then measure_commands; fi
  if [[ python =~ $cases ]]; then PYTHONPATH=$root/python/src python "$root/benchmarks/interfaces.py" "$directory/source"; fi
) done
