#!/bin/bash
# A caller moves a domain to b and back, and keeps its definition on a. A checkpoint that was deleted on b must not be back, and another must.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
TABLE=$PROXY; host a; host b; boot a web "$(disk /srv/vms/web.qcow2)"
for day in monday tuesday; do v a checkpoint-create-as web $day || fail "the checkpoint"; done
daemon b proxy decant proxy --config "$W/b/agent.toml"; by_proxy web
await 60 grep -q ' is up' "$W/b-proxy.log" || fail "b's proxy"
await 30 v b checkpoint-delete web tuesday || fail "the delete"
v b -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p web qemu+tcp://a/system || fail "the move back"
listed=$(v a checkpoint-list web --name | xargs)
[ "$listed" = monday ] || bug "its checkpoints are now: $listed"
fine "it has only the checkpoint that was left"
