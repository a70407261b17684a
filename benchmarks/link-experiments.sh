#!/usr/bin/env bash
# Runs the next round of variants.
round=$(($(cat /tmp/round 2>/dev/null || echo 0) + 1)); echo $round >/tmp/round
b=$PWD/chainstore
short() { sed -E 's/(appends_per_s|mb_per_s|_ms|peak_mib|small_p999)//g; s/ small_p99=[^ ]*//'; }
capped() { echo -n "$1: "; env $1 benchmarks/capped-links.sh $b /dev/shm 4 --profile ${2:-mixed} --connections 512 --zipf 1 | sed -E 's/ (out2|in3|out3)=[^ ]*//g' | short; }
closed() { echo -n "$2 $1: "; env $1 benchmarks/measure.sh $b /dev/shm 1 3 --verify-every 1000 --profile $2 --connections 512 --zipf 1 | short; }
if ((round % 2)); then
  for v in X_BBR=1 X=0 X_LANES=1 X_PIECE=128; do capped $v; done
  case $round in
  1) benchmarks/capped-nats.sh /tmp/bin 4 mixed | grep -oE '"(appends|mb)_per_s":[0-9.]*'; capped X=0 4k ;;
  3) MTU=1500 benchmarks/capped-nats.sh /tmp/bin 4 mixed | grep -oE '"(appends|mb)_per_s":[0-9.]*'; capped MTU=1500 ;;
  5) benchmarks/capped-nats.sh /tmp/bin 4 4k | grep -oE '"(appends|mb)_per_s":[0-9.]*'; capped X_BBR=1 4k ;;
  esac
else
  for v in X_BBR=1 X=0 X_DEFER=1 X_DEFER=3 X_RELAY=1 "X_RELAY=1 X_DEFER=3" "X_RELAY=1 X_PIECE=64"; do closed "$v" 4k; done
  for v in X_BBR=1 X=0 "X_RELAY=1 X_DEFER=3" "X_RELAY=1 X_PIECE=128"; do closed "$v" mixed; done
fi
