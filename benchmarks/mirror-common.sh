# shellcheck shell=bash
# Sourced by mirror.sh and mirror-live.sh. Starts CHAINS (1) chains with TLS and a mirror in a directory, but no agent.
# Environment: BASE_PORT (7100); PACK_SIZE (64MiB), which keeps all data in chunks if it exceeds the load.
set -euo pipefail
binary=$(realpath "$1") load_seconds=$3 base_port=${BASE_PORT:-7100} server_count=$((3 * ${CHAINS:-1}))
directory=$(mktemp -d -p "$2")
declare -A pids
agent_prefix=()
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$directory"' EXIT
cd "$directory"

start_node() {
  "$binary" "$1" --config "deployment/hosts/localhost/$2/$1.toml" 2>>nodes.log &
  pids[$2]=$!
}

start_empty_server() {
  "$binary" server --config "deployment/hosts/localhost/$1/server.toml" --format-only --format-empty 2>>nodes.log
  start_node server "$1"
}

start_agent() {
  "${agent_prefix[@]}" "$binary" mirror run "${store_flags[@]}" --token-file mirror.token 2>>agent.log &
  pids[agent]=$!
}

stop_agent() {
  kill "${pids[agent]}"
  wait "${pids[agent]}" || true
}

# Usage: print_step NAME START_TIME [with_agent]
print_step() {
  local agent_files=()
  [[ -z ${3:-} ]] || agent_files=("/proc/${pids[agent]}/"{stat,io,status})
  awk -v name="$1" -v start="$2" -v end="$EPOCHREALTIME" -v bytes="$stored_bytes" -v ticks_per_second="$(getconf CLK_TCK)" '
    FILENAME ~ /stat$/ { ticks = $14 + $15 } { value[$1] = $2 }
    END {
      printf "%s: seconds=%.1f mb_per_s=%.0f", name, end - start, bytes / 1e6 / (end - start)
      if (ticks) printf " core_seconds_per_gb=%.2f read_bytes_per_byte=%.2f peak_mib=%.0f", ticks / ticks_per_second / (bytes / 1e9), value["rchar:"] / bytes, value["VmHWM:"] / 1024
      print ""
    }' "${agent_files[@]}" /dev/null
}

cat >cluster.toml <<END
name = "mirror"
[server]
pack-size = "${PACK_SIZE:-64MiB}"
[registry]
hosts = ["localhost"]
port = $base_port
directory = "$directory/registry"
[[host]]
name = "localhost"
port = $((base_port + 10))
servers = $server_count
disks = ["$directory/log"]
archive-disks = ["$directory/archive"]
END
"$binary" init cluster.toml >/dev/null 2>&1
# shellcheck source=/dev/null
. deployment/environment.sh
mapfile -t servers < <(seq -f localhost-s%g 0 $((server_count - 1)))
store_flags=(--store store --key-file mirror.key)
start_node registry registry-0
for server in "${servers[@]}"; do start_empty_server "$server"; done
mkdir store
{
  "$binary" admin init-registry
  "$binary" mirror create-key mirror.key
  "$binary" mirror create-key escrow.key
  "$binary" admin token create mirror.token --role mirror
  "$binary" mirror enable "${store_flags[@]}" --escrow-key-file escrow.key
} >/dev/null 2>>nodes.log
