#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# A host that lacks decant's hook could not keep `virsh create` from starting a guest that has left. So it gives none up, and its dry run says so.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; host b; boot a web; hook=$W/a/etc/libvirt/hooks/qemu.d/decant; rm "$hook"
fleet a b; await 60 listed web || fail "web is not listed"
migrate web b | grep "lacks decant's hook" && runs a web || bug "a has given its guest up"
decant host drain a --dry-run 2>&1 | grep "lacks decant's hook" || bug "the dry run does not name the cause"
install packaging/libvirt-hook "$hook"; migrate web b; runs b web || bug "it does not move with the hook"
fine "it moves only with the hook"
