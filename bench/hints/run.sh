#!/bin/bash
# An experiment: run.sh LEAD. Eight threads read 1.4 times their node, and give perfect hints.
P=build/pagelend D=$(mktemp -d)
export PAGELEND_HINTS=/dev/shm/hints$$ X_STAT=$D/stat
truncate -s 9M "$PAGELEND_HINTS"
$P cluster up --dir "$D/c" --nodes 9 --memory 1G >/dev/null
pid=$($P status --dir "$D/c" --json | python3 -c 'import json,sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')
timeout 40 $P run --dir "$D/c" --node 0 --lines off --scouts off -- build/driver 1440 8 8 1500 "$1" 1 >"$D/out" 2>/dev/null &
until grep -q fill "$D/out" || ! kill -0 $!; do sleep 0.1; done
job=$(awk '/^fill/{print $4}' "$D/out")
cpu() { cat "/proc/$pid/task/$pid/stat" "/proc/$pid/stat" <(grep -h pagelend "/proc/$job"/task/*/stat) "/proc/$job/stat" | awk '{print $14+$15}'; }
sleep 5.8; cpu >"$D/a"; sleep 2; cpu >"$D/b"
wait
echo "$(tail -1 "$D/out" | cut -dk -f1)| $(tail -1 "$D/stat") | % loop,daemon,agent,job $(paste "$D/a" "$D/b" | awk '{printf "%d ", ($2-$1)/2}')"
$P cluster down --dir "$D/c" >/dev/null
rm -rf "$D" "$PAGELEND_HINTS"
