#!/bin/bash
# nvram-behind-a-hang.sh [control|proxy]: as `nvram-unseen.sh link`, while storage hangs on b. It is not in `directories`, and only
# holds the console's files of domains that are shut off. With `control` it answers. With `proxy` virsh moves the domain through that.
. "$(dirname "$0")/lib/hosts.sh"
[ "$1" != proxy ] || TABLE=$PROXY; host a; host b; dir=/var/lib/libvirt/qemu/nvram; vars=$dir/web_VARS.fd
cc -O2 -w -pthread "$LIB/../../host/src/storage.c" -o "$W/storage" || fail "cc"
truncate -s 16M "$W/image"; mkdir "$W/b/var/far"; on b "$W/storage" "$W/image" /var/far || fail "this needs FUSE"
uefi() { xml "$2" "" "$BY_LIBVIRT" | sed "s|<kernel>.*</cmdline>|<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>$3</nvram>|" >"$W/domain.xml"; v "$1" define "$W/domain.xml" >/dev/null || fail "define"; }
uefi a old $vars; v a start old >/dev/null || fail "start"
ln -s $dir "$W/b/var/nvram"; uefi b web /var/nvram/web_VARS.fd; v b start web >/dev/null && v b destroy web >/dev/null || fail "start"
# libvirt lists domains in no fixed order, and one of these must come before web.
for i in $(seq 200); do xml "far$i" | sed 's|/var/log/libvirt/qemu|/var/far|' >"$W/far$i.xml"; echo "define $W/far$i.xml"; done | v b >/dev/null
echo "web's keys" | dd of="$W/b$vars" bs=1k seek=200 conv=notrunc status=none; before=$(md5sum <"$W/b$vars")
fleet a b; [ "$1" = control ] || touch "$W/image.hang-all"
if [ "$1" = proxy ]; then
    daemon a proxy decant proxy --config "$W/a/agent.toml"; await 120 grep -q ' is up' "$W/a-proxy.log" || fail "the proxy is not up"
    on a timeout 180 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p old qemu+tcp://b/system
else
    migrate old b
fi
rm -f "$W/image.hang-all"
[ "$(md5sum <"$W/b$vars")" = "$before" ] || bug "the move has overwritten the UEFI variables of web, on b"
fine "web has its variables"
