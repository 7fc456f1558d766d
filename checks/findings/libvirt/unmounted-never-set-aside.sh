#!/bin/bash
# The source loses power just after the commit, and the guest runs on b. a's agent is back before the disk's file system. Once that is mounted,
# the old file must be set aside and listed, so that the guest can come back.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
mount_images() { on a mount -n --bind "$W/images" /var/lib/libvirt/images || fail mount; }
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"; file=/var/lib/libvirt/images/web.qcow2; mkdir "$W/images"; mount_images
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
d=$(disk $file); qemu-io -c "write 0 1M" "$W/images/web.qcow2" >/dev/null; boot a web "$d"; fleet a b; await 60 listed web || fail "not listed"
echo "306: kill -STOP ${AGENT[a]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --no-wait || fail "no move"
await 60 runs b web || fail "it does not run on b"
power_off a; power_on a; ip neighbour flush all; on b ip neighbour flush all
start_agent a; await 60 test ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || fail "a does not end the move"
mount_images
await 60 test ! -e "$W/images/web.qcow2" || bug "the stale disk keeps its name, and bars the guest's return"
on a decant doctor --agent-config "$W/a/agent.toml" 2>&1 | grep "$file.decant-old" || bug "the stale disk is not listed"
await 60 eval "! decant host list | grep -q unreachable" || fail "a is not back"
migrate web a; runs a web || bug "the guest cannot come back"
fine "it has come back"
