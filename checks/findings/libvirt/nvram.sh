#!/bin/bash
# A UEFI domain keeps its NVRAM's path when it is renamed. So `old`, once `web`, has the path that a new `web` on b has too.
# A drain must not overwrite that one's variables. With `control` the domain never had that name, and must move.
# With `proxy`, virsh orders the move through that.
. "$(dirname "$0")/lib/hosts.sh"
[ "$1" != proxy ] || TABLE=$PROXY; host a; host b; vars=/var/lib/libvirt/qemu/nvram/web_VARS.fd; first=web; [ "$1" != control ] || first=other
uefi() { xml "$2" "" "$EXTRA" | sed "s|<kernel>.*</cmdline>|<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>|" >"$W/domain.xml"; v "$1" define "$W/domain.xml" >/dev/null || fail "define"; }
# The engine would refuse the move, so the domain has a device that leaves it to libvirt.
EXTRA=$BY_LIBVIRT UUID=$(printf %032d 1) uefi a $first; v a domrename $first old >/dev/null; v a start old >/dev/null || fail "start"
uefi b web; v b start web >/dev/null && v b destroy web >/dev/null || fail "start"
echo "web's keys" | dd of="$W/b$vars" bs=1k seek=200 conv=notrunc status=none; before=$(md5sum <"$W/b$vars")
if [ "$1" = proxy ]; then
    by_proxy old
else
    fleet a b; await 60 listed old || fail "not listed"
    is_judged() { decant host drain a --dry-run >"$W/outcome" 2>&1; ! grep -Eq 'just now|not known' "$W/outcome" && grep -q '^old ' "$W/outcome"; }
    await 120 is_judged || fail "no plan"
    cat "$W/outcome"; decant host drain a --timeout 40s 2>&1 | tail -n 4
fi
[ "$(md5sum <"$W/b$vars")" = "$before" ] || bug "the drain has overwritten the UEFI variables of web, on b"
if [ "$1" = control ]; then
    await 120 runs b old || bug "a domain with variables of its own does not move"
else
    grep -q 'belongs to .web.' "$W/outcome" || bug "nothing says why it cannot move"
fi
fine "web has its variables"
