#!/bin/bash
# A host is handed over, and its patch reboots it once, which starts a domain. The store is put back to before the rollout.
# The patch may reboot it again, so it must get no VM, and refuse `virsh start`, until it is uncordoned.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/night.sh"
is_locked() { on a test -e /run/libvirt/decant-drained; }
boot b db; define a web; define a cold; v a autostart cold >/dev/null
fleet a b; await 60 listed db || fail "db is not listed"
back_up_store
decant rollout start a --no-wait || fail "no rollout"
await 60 bash -c 'decant rollout status | grep "handed over"' || fail "a is not handed over"
reboot_host a; await 60 listed cold || fail "the boot does not start its domain"
await 30 is_locked || bug "a host in mid-patch does not refuse starts"
restore_store
await 60 host_list_has 'host confirm' || bug "nothing tells of the restore"
await 60 listed cold || fail "a is not heard"
decant host confirm; decant host drain b --timeout 60s
runs b db || bug "db was moved to a host in mid-patch"
! v a start web || bug "a domain was started on a host in mid-patch"
decant host uncordon a
v a start web || bug "a domain cannot start on an open host"
fine "a was closed until it was uncordoned"
