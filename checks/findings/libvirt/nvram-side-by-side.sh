#!/bin/bash
# Two UEFI domains, on a and on c, were both made as `web` and renamed, so their variables have one path. Both hosts are drained to b.
# A hook on b delays each Prepare, so that both moves are checked before either domain is there. With `control` one drain follows the other.
# With `engine`, that moves them, and not libvirt.
# With `proxy`, virsh moves both through their hosts' proxies. The hook holds one's Prepare until two has been refused, or has come and is shut off.
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"; hook=$W/b/etc/libvirt/hooks/qemu
printf '%s\n' '#!/bin/sh' '[ $2 != migrate ] || sleep 3' >"$hook"; chmod +x "$hook"
if [ "$1" = proxy ]; then
    TABLE=$PROXY
    printf '%s\n' '#!/bin/sh' "[ \$1.\$2 != one.migrate ] || { touch $W/held; while [ -e $W/held ]; do sleep 0.1; done; }" >"$hook"
fi
host a; host b; host c; vars=/var/lib/libvirt/qemu/nvram/web_VARS.fd
extra=$BY_LIBVIRT; [ "$1" != engine ] || extra=
uefi() {
    UUID=$(echo "$2" | md5sum | cut -c-32) xml web "" "$extra" |
        sed "s|web.console|$2.console|; s|<kernel>.*</cmdline>|<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>|" >"$W/domain.xml"
    { v "$1" define "$W/domain.xml" && v "$1" domrename web "$2" && v "$1" start "$2"; } >/dev/null || fail "start $2"
}
uefi a one; uefi c two
if [ "$1" = proxy ]; then
    for h in a c; do start_agent $h; daemon $h proxy decant proxy --config "$W/$h/agent.toml"; done
    for it in {a,c}-{agent,proxy}; do await 120 grep -q ' is up' "$W/$it.log" || fail "$it is not up"; done
    move() { on "$1" timeout 240 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p --persistent "$2" qemu+tcp://b/system; }
    move a one & first=$!
    await 120 eval '[ -e "$W/held" ] || ! kill -0 $first' || fail "one has no answer"
    # That call is refused, since b has no agent yet.
    [ -e "$W/held" ] || { start_agent b; await 120 grep -q ' is up' "$W/b-agent.log"; move a one & first=$!; }
    await 120 test -e "$W/held" || fail "one has not reached Prepare"
    if ! move c two; then rm "$W/held"; wait $first && fine "two has stayed"; fail "neither has moved"; fi
    v b destroy two >/dev/null || fail "destroy"
    echo "two's keys" | dd of="$W/b$vars" bs=1k seek=200 conv=notrunc status=none
    rm "$W/held"; wait $first && await 60 eval '! grep -q "two.s keys" "$W/b$vars"'
    grep -q "two's keys" "$W/b$vars" || bug "one has overwritten the UEFI variables of two, which arrived meanwhile"
    fine "two has its variables"
fi
fleet a b c
await 60 listed one && await 60 listed two && decant host cordon a && decant host cordon c || fail "not listed"
decant host drain a --timeout 30s >"$W/a.drain" 2>&1 &
[ "$1" != control ] || wait $!
decant host drain c --timeout 30s 2>&1 | tail -n 2; wait $!; tail -n 2 "$W/a.drain"; decant vm list
has_moved() { runs b one || runs b two; }
await 120 has_moved || fail "neither has moved"
! { runs b one && runs b two; } || bug "both have moved to b, which has one file for the variables of both"
fine "one has stayed"
