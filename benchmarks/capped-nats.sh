#!/usr/bin/env bash
# Usage: capped-nats.sh BIN_DIRECTORY SECONDS PROFILE
set -euo pipefail
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then IS_IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"; fi
directory=$(mktemp -d -p /dev/shm) mtu=${MTU:-9000}
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$directory"' EXIT
cd "$directory"
mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link set lo up
ip link add switch mtu "$mtu" up type bridge
ip address add 10.0.0.100/24 dev switch
queue=(root tbf rate "${RATE:-2gbit}" burst 256kb latency "${QUEUE:-20ms}")
for host in 1 2 3; do
  ip netns add "host$host"
  ip link add "port$host" mtu "$mtu" master switch up type veth peer name uplink mtu "$mtu" netns "host$host"
  ip -n "host$host" link set lo up
  ip -n "host$host" link set uplink up
  ip -n "host$host" address add "10.0.0.$host/24" dev uplink
  tc qdisc add dev "port$host" "${queue[@]}"
  tc -n "host$host" qdisc add dev uplink "${queue[@]}"
  cat >$host.conf <<CONFIG
server_name: server$((host - 1))
listen: 10.0.0.$host:4222
max_payload: 8MB
max_pending: 2GB
jetstream { store_dir: "$directory/$host", max_file_store: 10GB, max_buffered_size: 2GB, sync_interval: always }
cluster { name: peers, listen: 10.0.0.$host:6222, routes: ["nats://10.0.0.1:6222", "nats://10.0.0.2:6222", "nats://10.0.0.3:6222"] }
CONFIG
  ip netns exec "host$host" "$1/nats-server" -c $host.conf >$host.log 2>&1 &
  echo $! >>pids
done
"$1/load" -peer nats -mode fsync -pid-file pids -nats-addresses 10.0.0.1:4222,10.0.0.2:4222,10.0.0.3:4222 -clients 512 -profile "$3" -duration "$2s"
