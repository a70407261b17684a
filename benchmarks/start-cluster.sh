# shellcheck shell=bash
# Sourced by the scripts that measure a new local cluster. They set binary and base_port.

# Usage: start_cluster PARENT_DIRECTORY DEV_FLAGS...
# Sets directory, and returns once the cluster is ready. The shell's exit ends its background jobs, and deletes the cluster.
start_cluster() {
  directory=$(mktemp -d -p "$1")
  "$binary" dev --dir "$directory" --base-port "$base_port" "${@:2}" >"$directory/dev.log" 2>&1 &
  local cluster_pid=$!
  trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
  until [[ -f $directory/cluster.json ]]; do
    kill -0 "$cluster_pid"
    sleep 0.1
  done
}
