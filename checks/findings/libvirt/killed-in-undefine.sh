#!/bin/bash
# killed-in-undefine.sh [power-cut]: a guest with UEFI variables of each host's own is lost in postcopy. Its source's agent dies,
# or that host loses power, just as libvirt is to remove the definition. The domain must not start there, on its old variables.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; truncate -s 256K "$W/shared/vars.fd"
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'/>"
boot a web; fleet a b; hold_postcopy web; hold web BeforeUndefine
await 60 listed web; decant vm migrate web --to b --no-wait || fail "no move"
to_held_postcopy web; kill -9 "$(qemu_pid b web)" || fail "kill"
held web BeforeUndefine
if [ "${1:-}" = power-cut ]; then power_off a; power_on a; else end "${AGENT[a]}"; fi
release web BeforeUndefine
! v a start web || bug "it has started on its old variables"
! v a start web --force-boot || bug "it has started on its old variables, by --force-boot"
start_agent a
await 60 eval "! v a dominfo web" || bug "the source keeps its definition"
await 60 test ! -e "$W/a/run/libvirt/qemu/web.pid" -a ! -e "$W/a/var/lib/libvirt/qemu/save/web.save" || bug "its name is barred for good"
grep -q vars.fd "$W"/a/var/lib/libvirt/decant/files/web.xml.decant-old-* || bug "its definition is not kept"
fine "the source could not start it at any time"
