#!/bin/bash
# A guest of 2 GiB that uses 16 MiB moves by the engine, and on by QEMU's stream. It must still take little of its host's memory.
export TRUST=1
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; host c; MIB=2048 boot a web "$(disk /srv/vms/web.qcow2)"; fleet a b c
# Its files may have no names, so this asks the file system.
used() {
    local proc area own=0
    proc=/proc/$(qemu_pid "$1" web); area=$(awk '/qemu_back_mem/ { print $1; exit }' "$proc/maps")
    [ -z "$area" ] || own=$(du -Lm "$proc/map_files/$area" | cut -f 1)
    echo $((own + $(awk '/RssAnon/ { print int($2 / 1024) }' "$proc/status") + $(on "$1" df -m --output=used /var/lib/libvirt/qemu/ram | tail -n 1)))
}
migrate web b
{ await 20 advances b web && grep -q /qemu_back_mem "/proc/$(qemu_pid b web)/maps"; } || fail "the engine's move"
before=$(used b); echo "on b: $before MiB"
v b metadata web --live urn:decant:engine --key decant --set '<engine>libvirt</engine>'
await 30 eval 'decant host drain b --dry-run | grep -q "libvirt, because"' || fail "it does not go by the stream"
migrate web c
await 20 advances c web || fail "it does not run on c"
[ "$(used c)" -lt $((before + 512)) ] || bug "it now takes $(used c) MiB on c"
fine "it takes $(used c) MiB on c"
