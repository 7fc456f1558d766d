# shellcheck shell=bash
# Sourced after hosts.sh, before `host`. Hosts a and b get a lock manager, and $LEASE is a device for a domain.
export QEMU_CONF="lock_manager = 'lockd'"; mkdir "$W/shared/leases"; touch "$W/shared/leases/web"
export LEASE="<lease><lockspace>leases</lockspace><key>web</key><target path='/srv/vms'/></lease>"
# libvirtd exits if it finds no virtlockd.
eval "plain_$(declare -f start_libvirtd)"
start_libvirtd() { await 30 test -S "$W/$1/run/libvirt/virtlockd-sock"; plain_start_libvirtd "$1"; }
for h in a b; do mkdir -p "$W/$h/etc/libvirt"; echo 'file_lockspace_dir = "/srv/vms/leases"' >"$W/$h/etc/libvirt/qemu-lockd.conf"; done
