#!/bin/bash
# shellcheck disable=SC2015 # Each `||` is for the failure of any command before it.
# The source's libvirtd dies in the pause of a guest that has a lease. libvirt has given that up, so the guest must wait for libvirtd.
export TRUST=1
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
QEMU_CONF="lock_manager = 'lockd'"; mkdir "$W/shared/leases"; touch "$W/shared/leases/web"
# libvirtd exits if it finds no virtlockd.
eval "plain_$(declare -f start_libvirtd)"
start_libvirtd() { await 30 test -S "$W/$1/run/libvirt/virtlockd-sock"; plain_start_libvirtd "$1"; }
for h in a b; do mkdir -p "$W/$h/etc/libvirt"; echo 'file_lockspace_dir = "/srv/vms/leases"' >"$W/$h/etc/libvirt/qemu-lockd.conf"; done
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
lease="<lease><lockspace>leases</lockspace><key>web</key><target path='/srv/vms'/></lease>"
boot a web "$lease"; fleet a b; await 60 listed web || fail "web is not listed"
echo "xen-save-devices-state: kill -9 ${LIBVIRTD[a]}; touch $W/struck" >"$W/steps"
await 30 decant vm migrate web --to b --no-wait; await 60 test -e "$W/struck" || fail "no pause: $(decant migration show web)"
! await 6 advances a web || bug "the guest runs without its lease"
start_libvirtd a; await 60 phase failed && await 30 advances a web || bug "it does not run again"
define b other "$lease"; ! v b start other || bug "it runs again without its lease"
fine "it runs only with its lease"
