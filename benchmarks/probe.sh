#!/usr/bin/env bash
# Usage: probe.sh BINARY CASE
export PROBE=$(mktemp -d)
[[ -z $SERVER_ENV$BENCH_ENV ]] || echo "[$SERVER_ENV|$BENCH_ENV]"
"$(dirname "$0")/main-figures.sh" "$1" /dev/shm /tmp "^($2)\$" | sed 's/appends_per_s=//; s/ mb_per_s=[0-9.]*//; s/_ms//g; s/ small_p99=[^ ]*//; s/ amplif.*=0//; s/ reads_per_s.*cpu_us/ cpu_us/'
python3 "$(dirname "$0")/probe.py" $PROBE
rm -r $PROBE
