#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# changed-after-restart.sh SUITE: the source's libvirtd restarts in postcopy, and a tenant then changes the old copy there. That must not succeed.
export SUITE=$1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
host a; host b; MACHINE=pc-q35-7.2 boot a web "$(disk /srv/vms/web.qcow2)"
hold_postcopy web; fleet a b; await 60 listed web || fail "web is not listed"
await 30 decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web
end "${LIBVIRTD[a]}"; start_libvirtd a
await 10 eval 'v a domjobinfo web | grep -q Unbounded'
# The job makes each of these wait.
! on a timeout 3 virsh -q reset web || bug "a reset of the old copy succeeds"
! on a timeout 3 virsh -q blockresize web vda 32M && [[ $(state a web) = paused* ]] || bug "a resize has got through to the old copy"
release web Postcopy
await 60 phase completed && advances b web || bug "the move does not complete: $(decant migration show web)"
await 30 eval '! v a dominfo web' || bug "a keeps the domain"
fine "the old copy could not be changed"
