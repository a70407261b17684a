#!/usr/bin/env bash
# Appends blobs at a fixed rate beside a running agent. Prints the appends' latency, the durations of `mirror wait`
# calls that start four times per second, and the agent's cost. Needs jq.
# Usage: mirror-live.sh BINARY PARENT_DIRECTORY LOAD_SECONDS MEGABYTES_PER_SECOND
# Environment, besides that of mirror-common.sh:
#   PROFILE=mixed (the default) or 1m.
#   AGENT=running (the default), paused or none.
#   SKIP_WAITS=1 waits only at the end, so that those commands do not disturb the appends.
#   KILL_TAIL=1 kills the third server after half of the load.
#   ROUND_TRIP_MS delays the agent's packets. It needs root, nft and /dev/net/tun, and runs in a new network namespace.
#   MTU (1500) applies there. With the loopback's 65536, a new connection takes seconds to reach its rate.
if [[ -n ${ROUND_TRIP_MS:-} && -z ${IS_IN_NAMESPACE:-} ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net sh -c 'ip link set lo mtu "${MTU:-1500}" up && exec "$@"' sh "$0" "$@"
fi
library_directory=$(realpath "$(dirname "$0")/../test/knownbugs/lib")
source "$(dirname "$0")/mirror-common.sh"
megabytes_per_second=$4 profile=${PROFILE:-mixed}
declare -A mean_blob_bytes=([mixed]=13000 [1m]=1048576)

# delay_agent routes the packets of the agent's connections, which its group ID selects, through a TUN device.
delay_agent() {
  local group_id=4242
  PYTHONPATH=$library_directory CHAINSTORE=$binary python3 -B -c \
    "import link_delay, signal; link_delay.start_delay_device('delay0', $ROUND_TRIP_MS / 1000); signal.pause()" &
  pids[delay]=$!
  until ip link show delay0 up 2>/dev/null | grep -q .; do sleep 0.1; done
  ip link set delay0 mtu 65535 txqueuelen 10000
  sysctl -q net.ipv4.conf.{all,delay0}.{route_localnet=1,accept_local=1,rp_filter=0}
  ip route add 127.0.0.1 dev delay0 table 100
  ip rule add priority 1 iif lo fwmark 1 table 100
  ip rule add priority 2 table local
  ip rule del priority 0
  nft "add table ip delay; add chain ip delay output { type route hook output priority 0; }; add rule ip delay output meta skgid $group_id meta mark set 1"
  agent_prefix=(setpriv --regid "$group_id" --clear-groups)
}

time_wait() {
  local start_time=$EPOCHREALTIME
  "$binary" mirror wait --wait 2m >/dev/null 2>&1 || echo failed >>waits
  awk "BEGIN { print $EPOCHREALTIME - $start_time }" >>waits
}

[[ -z ${ROUND_TRIP_MS:-} ]] || delay_agent
agent_state=${AGENT:-running}
if [[ $agent_state != none ]]; then
  start_agent
  "$binary" mirror wait >/dev/null
  [[ $agent_state == running ]] || kill -STOP "${pids[agent]}"
fi
start_time=$EPOCHREALTIME
"$binary" bench --profile "$profile" --connections 64 --prefixes 512 --duration "${load_seconds}s" --verify-every 1000 --json \
  --rate $((megabytes_per_second * 1000000 / mean_blob_bytes[$profile])) >bench.json &
load_pids=($!)
for step in $(seq $((4 * load_seconds))); do
  sleep 0.25
  [[ -z ${KILL_TAIL:-} || $step != $((2 * load_seconds)) ]] || kill -KILL "${pids[localhost-s2]}"
  if [[ $agent_state == running && -z ${SKIP_WAITS:-} ]]; then
    time_wait &
    load_pids+=($!)
  fi
done
wait "${load_pids[@]}"
jq -r '"appends: mb_per_s=\(.mb_per_s | round) p50_ms=\(.p50_ms) p99_ms=\(.p99_ms) errors=\(.errors) mismatches=\(.mismatches)"' bench.json
[[ $agent_state == running ]] || exit 0
time_wait
if grep -q failed waits; then exit 1; fi
sort -n waits | awk '{ seconds[NR] = $1 } END { printf "waits: count=%d median_s=%.1f p99_s=%.1f\n", NR, seconds[int((NR + 1) / 2)], seconds[int(NR * 0.99 + 0.99)] }'
stored_bytes=$(jq .appended_bytes bench.json)
print_step agent "$start_time" with_agent
