#!/bin/bash
# dry-run-old-host.sh bitmap|network|plain [by-stream]: b has 0.2.0, which checks neither the bitmaps of a shared disk nor the blocks of a network disk.
# A guest that has either must not move there, and a dry run must say so. A plain one must move, as promised.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
# shellcheck source=checks/findings/libvirt/lib/nbd.sh
. "$LIB/nbd.sh"
host a; host b; use_last_release b
if [ "$1" = network ]; then exports 10.9.0.1 web; boot a web "$(nbd_disk vda web)"; else boot a web "$(disk /srv/vms/web.qcow2)"; fi
[ "$1" != bitmap ] || v a checkpoint-create-as web monday || fail checkpoint
fleet a b; await 60 listed web || fail "not listed"
if [ "$1" = plain ]; then
    await 60 decant host drain a --dry-run || bug "the dry run refuses a guest that may move"
    migrate web b; runs b web || bug "it has not moved"
    fine "it has moved, as promised"
fi
# shellcheck disable=SC2317,SC2329 # `await` calls it.
is_answered() { decant host drain a --dry-run >"$W/plan" 2>&1 || grep -q 'upgrade decant' "$W/plan"; }
await 60 is_answered || fail "no answer: $(cat "$W/plan")"
cat "$W/plan"; migrate web b
{ grep -q 'upgrade decant' "$W/outcome" && await 60 runs a web; } || bug "it may move to a host that checks nothing"
grep -q 'upgrade decant' "$W/plan" || bug "the dry run has promised a drain that is always refused"
fine "both refuse it"
