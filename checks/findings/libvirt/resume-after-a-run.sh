#!/bin/bash
# resume-after-a-run.sh [completed] [local]: a guest runs and writes on b, which nobody hears of, and b loses power. With `completed`, b had ended
# the move by then. Once b is back, `vm resolve --resume` must refuse a's older copy, with a controller or with `--local`.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
options=" $* "; has() { [[ $options = *" $1 "* ]]; }
! has local || COMMON=$PROXY
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
directory=/var/lib/libvirt/images; ! has local || directory=/srv/vms
boot a web "$(disk $directory/web.qcow2)"; fleet a b; await 60 listed web || fail "web is not listed"
FINISH=306 RESUME=28
echo "$FINISH: ip link set to-b down" >"$W/steps"
has completed || echo "$RESUME: kill -9 ${AGENT[b]}" >>"$W/steps"
if has local; then
    daemon a proxy decant proxy --config "$W/a/agent.toml"; proxy=$!; await 120 grep -q ' is up' "$W/a-proxy.log" || fail "no proxy"
    daemon a virsh virsh -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p --persistent web qemu+tcp://b/system
else
    await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
fi
await 60 advances b web || fail "it does not run on b"
! has completed || await 60 eval "! in_ledger b ." || fail "b does not end the move"
# A source that still follows its caller's move would discard its copy on b's word.
! has local || { for it in "${AGENT[a]}" $proxy $(cat /proc/"$proxy"/task/*/children); do end "$it"; done; start_agent a; }
power_off b; power_on b; ip neighbour flush all; on a ip neighbour flush all; start_agent b
await 90 listed web held || fail "no held copy: $(decant vm list)"
resolve=(decant vm resolve web --resume); ! has local || resolve=(on a "${resolve[@]}" --local="$W/a/agent.toml")
# shellcheck disable=SC2317 # `await` calls it.
is_answered() { "${resolve[@]}" >"$W/said" 2>&1 || grep -q stale "$W/said"; }
await 60 is_answered || fail "$(cat "$W/said")"
! runs a web || bug "the older copy runs again on a"
grep -q stale "$W/said" || fail "$(cat "$W/said")"
fine "$(cat "$W/said")"
