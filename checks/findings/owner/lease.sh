#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# The source's libvirtd dies in the pause of a guest that has a lease. libvirt has given that up, so the guest must wait for libvirtd.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
# shellcheck source=checks/findings/owner/lib/leases.sh
. "$(dirname "$0")/lib/leases.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
boot a web "$LEASE"; fleet a b; await 60 listed web || fail "web is not listed"
echo "xen-save-devices-state: kill -9 ${LIBVIRTD[a]}; touch $W/struck" >"$W/steps"
await 30 decant vm migrate web --to b --no-wait; await 60 test -e "$W/struck" || fail "no pause: $(decant migration show web)"
! await 6 advances a web || bug "the guest runs without its lease"
start_libvirtd a; await 60 phase failed && await 30 advances a web || bug "it does not run again"
define b other "$LEASE"; ! v b start other || bug "it runs again without its lease"
fine "it runs only with its lease"
