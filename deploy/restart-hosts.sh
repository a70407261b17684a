#!/bin/sh
# Restarts hosts one at a time without failing an append. It stops at the first
# host that cannot be drained or does not rejoin.
#
# Usage: restart-hosts.sh COMMAND HOST...
# The shell command COMMAND restarts the servers of the host "$1". For example:
#   restart-hosts.sh 'ssh "$1" systemctl restart "chainstore-server@*"' store-01 store-02
set -eu

if [ "$#" -lt 2 ]; then
	echo "usage: $0 COMMAND HOST..." >&2
	exit 2
fi
restart_command=$1
shift
for host in "$@"; do
	chainstore admin drain "$host"
	sh -c "$restart_command" restart "$host"
	chainstore admin undrain "$host"
done
