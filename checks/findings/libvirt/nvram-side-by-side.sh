#!/bin/bash
# Two UEFI domains, on a and on c, were both made as `web` and renamed, so their variables have one path. Both hosts are drained to b.
# A hook on b delays each Prepare, so that both moves are checked before either domain is there. With `control` one drain follows the other.
# With `engine`, that moves them, and not libvirt.
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"; hook=$W/b/etc/libvirt/hooks/qemu
printf '%s\n' '#!/bin/sh' '[ $2 != migrate ] || sleep 3' >"$hook"; chmod +x "$hook"
host a; host b; host c; vars=/var/lib/libvirt/qemu/nvram/web_VARS.fd
extra="<panic model='isa'/>"; [ "$1" != engine ] || extra=
uefi() {
    UUID=$(echo "$2" | md5sum | cut -c-32) xml web "$extra" |
        sed "s|web.console|$2.console|; s|<kernel>.*</cmdline>|<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>|" >"$W/domain.xml"
    { v "$1" define "$W/domain.xml" && v "$1" domrename web "$2" && v "$1" start "$2"; } >/dev/null || fail "start $2"
}
uefi a one; uefi c two; fleet a b c
await 60 listed one && await 60 listed two && decant host cordon a && decant host cordon c || fail "not listed"
decant host drain a --timeout 30s >"$W/a.drain" 2>&1 &
[ "$1" != control ] || wait $!
decant host drain c --timeout 30s 2>&1 | tail -n 2; wait $!; tail -n 2 "$W/a.drain"; decant vm list
has_moved() { runs b one || runs b two; }
await 120 has_moved || fail "neither has moved"
! { runs b one && runs b two; } || bug "both have moved to b, which has one file for the variables of both"
fine "one has stayed"
