#!/bin/bash
# shellcheck disable=SC2001
# [control]: b has 0.2.0, and the guest a checkpoint on a shared disk (none with `control`). A dry run must agree with the drain.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; use_last_release b; boot a web "$(disk /srv/vms/web.qcow2)"
[ "$1" = control ] || v a checkpoint-create-as web monday || fail checkpoint
fleet a b; await 60 listed web || fail "not listed"; sleep 2
decant host drain a --dry-run; dry=$?
timeout 25 decant host drain a 2>&1 | tail -4; decant migration list; decant host drain a --dry-run; echo "dry run: $dry, and after the failure $?"
[ $dry != 0 ] || runs b web || bug "the dry run has promised a drain that is always refused"
fine "they agree"
