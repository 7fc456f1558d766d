#!/bin/bash
# nvram-unseen.sh link|definition|proxy|control: as nvram.sh, in ways that the destination's check does not see.
# `old` names web's variables through a link; or web runs with another file than its definition names; or virsh moves `old`
# through the proxy while b's agent is down, and again once it is up. With `control` none of that holds.
# After `link` or `definition`, `engine` has that move it. After `proxy`, `link` adds the link,
# and with `elsewhere` nothing is in the way, so that it must move.
. "$(dirname "$0")/lib/hosts.sh"
[ "$1" != proxy ] || TABLE=$PROXY; host a; host b; dir=/var/lib/libvirt/qemu/nvram; vars=$dir/web_VARS.fd; path=$vars
extra=$BY_LIBVIRT; [ "$2" != engine ] || extra=; [ "$2" != elsewhere ] || path=$dir/old.fd
uefi() { xml "$2" "" "$extra" | sed "s|<kernel>.*</cmdline>|<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>$3</nvram>|" >"$W/domain.xml"; v "$1" define "$W/domain.xml" >/dev/null || fail "define"; }
[ "$2" != engine ] || [ "$1" != link ] || { ln -s . "$W/b$dir/link"; theirs=$dir/link/web_VARS.fd; }
[ -n "$theirs" ] || [[ " $* " != *" link "* ]] || { ln -s $dir "$W/a/var/nvram"; ln -s $dir "$W/b/var/nvram"; path=/var/nvram/web_VARS.fd; }
uefi a old $path; v a start old >/dev/null || fail "start"
uefi b web ${theirs:-$vars}; v b start web >/dev/null && v b destroy web >/dev/null || fail "start"
[ "$1" != definition ] || { uefi b web $dir/trial.fd; v b start web >/dev/null || fail "start"; uefi b web $vars; }
echo "web's keys" | dd of="$W/b$vars" bs=1k seek=200 conv=notrunc status=none; before=$(md5sum <"$W/b$vars")
if [ "$1" = proxy ]; then
    start_agent a; daemon a proxy decant proxy --config "$W/a/agent.toml"
    for it in a-agent a-proxy; do await 120 grep -q ' is up' "$W/$it.log" || fail "$it is not up"; done
    move() { on a timeout 180 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p old qemu+tcp://b/system; }
    ! move || bug "it has moved to a host whose agent could check nothing"
    start_agent b; await 120 grep -q ' is up' "$W/b-agent.log" || fail "b-agent is not up"
    move
    [ "$2" != elsewhere ] || runs b old || bug "a domain with variables of its own does not move"
else
    fleet a b; migrate old b
fi
[ "$(md5sum <"$W/b$vars")" = "$before" ] || bug "the move has overwritten the UEFI variables of web, on b"
fine "web has its variables"
