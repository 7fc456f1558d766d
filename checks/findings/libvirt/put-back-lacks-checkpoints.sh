#!/bin/bash
# put-back-lacks-checkpoints.sh [released [aside]]: both hosts lose power in the pause of a UEFI guest that has two checkpoints, before b has heard of the commit. a sets the definition aside, and
# must put it back with its checkpoints.
# With `released` release 0.3.0 made that move, of a local disk, and this one finds what it left. With `aside` that release has set the files aside too.
# shellcheck source=checks/findings/libvirt/lib/hosts.sh
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/a.sock'" host a; host b; touch "$W/steps"; file=/srv/vms/web.qcow2; truncate -s 256K "$W/shared/vars.fd"
[ "$1" != released ] || file=/var/lib/libvirt/images/web.qcow2
python3 "$LIB/relay.py" "$W/a.sock" "$W/a/run/libvirt/libvirt-sock" steps "$W/steps" 2>/dev/null & disown
OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>/var/lib/libvirt/qemu/nvram/web_VARS.fd</nvram>"
boot a web "$(disk $file)"; v a autostart web >/dev/null
for day in monday tuesday; do v a checkpoint-create-as web $day || fail checkpoint; done
[ "$1" != released ] || { use_release_0_3 a; use_release_0_3 b; }
fleet a b; await 60 listed web || fail "web is not listed"
echo "xen-save-devices-state: kill -STOP ${AGENT[b]}" >"$W/steps"
await 30 decant vm migrate web --to b --postcopy never --max-downtime 8s --no-wait || fail "no move"
if [ "$1" = released ]; then await 60 compgen -G "$W/a/var/lib/libvirt/decant/departures/*.gone"; else await 60 in_ledger a handed-over; fi || fail "no handover"
power_off a; power_off b; power_on a; power_on b; ip neighbour flush all
[ "$2" != aside ] || use_release_0_3 a
start_agent a
await 60 test ! -e "$W/a/etc/libvirt/qemu/web.xml" || fail "a has not set the definition aside"
if [ "$2" = aside ]; then
    await 60 eval "! compgen -G '$W/a/var/lib/libvirt/decant/departures/*.gone'" || fail "a has not finished"
    power_off a; power_on a; ip neighbour flush all; start_agent a
fi
start_agent b
await 60 test -L "$W/a/etc/libvirt/qemu/autostart/web.xml" || bug "it is not put back"
[ "$(v a checkpoint-parent web tuesday)" = monday ] || bug "the guest is put back without its checkpoints"
on a test -e $file -a -e /var/lib/libvirt/qemu/nvram/web_VARS.fd || bug "the guest is put back without its files"
shopt -s extglob
! compgen -G "$W/[ab]/var/lib/libvirt/decant[-/]@(leaving|departures|unfinished)" || bug "release 0.3.0's records stay"
fine "it has its checkpoints"
