#!/usr/bin/env bash
# Usage: variant.sh 4k|disk|tls|9000 [VARIABLE=VALUE...]. X_ is prepended to each variable. For measurement only.
case=$1; shift
for setting in "$@"; do export "X_$setting"; done
export X_STAGES=$(mktemp -d) BASE_PORT=${PORT_BASE:-7100}
directory=${SHM:-/dev/shm} seconds=${X_SECONDS:-3}
flags="--profile 4k --connections ${X_CONNECTIONS:-512}"
case $case in
  disk) directory=${TMPDIR:-.} ;;
  tls) export DEV_FLAGS=--secure; flags="--profile mixed --connections 512" ;;
  reads) export DEV_FLAGS=--secure; flags="--profile 4k --connections 256 --read-fraction 1 --data-set-bytes 300MB" ;;
  8m) export DEV_FLAGS=--secure; flags="--profile 8m --connections 16" ;;
  9000) export DEV_FLAGS=--secure PROCESS_COUNT=2; flags="--profile mixed --connections 4500" ;;
esac
[[ $X_TWO ]] && export PROCESS_COUNT=2
[[ $X_BARE ]] && flags+=" --bare"
(
  until ls "$directory"/tmp.*/start >/dev/null 2>&1; do sleep 0.1; done
  sleep 1
  head=$(for pid in $(jq -r '.nodes[] | select(.kind == "server") | .pid' "$directory"/tmp.*/cluster.json); do echo "$(ls /proc/$pid/fd | wc -l) $pid"; done | sort -n | tail -1 | cut -d' ' -f2)
  [[ $X_PERF ]] && perf record -q -a -g -F 499 -o "$X_PERF.data" -- sleep 1.5 >/dev/null 2>&1 &
  echo "$head" >"${X_PERF:-$X_STAGES/x}.head"
  sum_delay() { cat $(jq -r '.nodes[] | select(.kind == "server") | "/proc/\(.pid)/task/*/schedstat"' "$directory"/tmp.*/cluster.json) | awk '{ sum += $2 } END { printf "%.0f", sum / 1e6 }'; }
  delay=$(sum_delay)
  { head -1 /proc/stat; sleep 1; head -1 /proc/stat; } | awk '{ idle = $5 + $6 - idle } END { printf "idle=%.1f", idle / 100 }' >"$X_STAGES/idle"
  echo " runq=$(($(sum_delay) - delay))" >>"$X_STAGES/idle"
  wait
) &
echo "$case $*: $(benchmarks/measure.sh "./${X_BINARY:-chainstore}" "$directory" "${X_CHAINS:-1}" "$seconds" --verify-every 200 --zipf 1 $flags 2>&1 |
  sed -E 's/((read_)?mb_per_s|peak_mib|small_p[0-9]+_ms|amplification)=[0-9.]+ ?//g; s/appends_per_s=//; s/_ms//g') $(cat "$X_STAGES/idle")"
kill $! 2>/dev/null
if [[ $X_SHOW ]]; then for file in "$X_STAGES"/stage.*; do echo " $(tail -2 "$file" | head -1)"; done | sort -r | head -"$X_SHOW"; fi
rm -r "$X_STAGES"
