#!/bin/bash
# redirected-nvram.sh [control|unnamed|lookalike]: through the proxy, `virsh migrate --persistent --xml` gives the UEFI variables another path. The next start
# must find them. With `control`, `--persistent-xml` gives that path too.
# With `unnamed` the domain has a path of its own, and that XML has none, so libvirt chooses its default. With `lookalike` only its extension is its own.
. "$(dirname "$0")/lib/hosts.sh"
TABLE=$PROXY; host a; host b; old=/var/lib/libvirt/qemu/nvram/web_VARS.fd; new=/var/lib/libvirt/qemu/nvram/new_VARS.fd
[ "$1" != unnamed ] || { new=$old; old=${old/web/own}; own=$old; }
[ "$1" != lookalike ] || { new=$old; old=${old/.fd/.bin}; own=$old; set -- unnamed; }
xml web "" "$BY_LIBVIRT" | sed "s|<kernel>.*</cmdline>|<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>$own</nvram>|" >"$W/domain.xml"
v a define "$W/domain.xml" >/dev/null && v a start web >/dev/null && v a destroy web >/dev/null || fail "start"
echo "web's keys" | dd of="$W/a$old" bs=1k seek=200 conv=notrunc status=none; v a start web >/dev/null || fail "start"
v a dumpxml --migratable web | sed "s,$old,$([ -n "$own" ] || echo $new)," >"$W/there.xml"
[ "$1" != control ] || more=(--persistent-xml "$W/there.xml")
start_agent a; start_agent b; daemon a proxy decant proxy --config "$W/a/agent.toml"
for it in a-agent b-agent a-proxy; do await 120 grep -q ' is up' "$W/$it.log" || fail "$it is not up"; done
on a timeout 180 virsh -q -c 'qemu+unix:///system?socket=/run/proxy.sock' migrate --live --p2p --persistent --undefinesource \
    --xml "$W/there.xml" "${more[@]}" web qemu+tcp://b/system 2>&1 | tee "$W/outcome"
runs b web || { [ "$1" != control ] && grep -q persistent-xml "$W/outcome" && fine "it is refused"; fail "it stayed for another reason"; }
await 60 grep -q "web's keys" "$W/b$new" || fail "the variables have not arrived"
v b destroy web >/dev/null && v b start web >/dev/null || fail "its next start"
grep -q "web's keys" "$W/b$(v b dumpxml web | sed -n 's,.*>\(.*\)</nvram>,\1,p')" || bug "at its next start the guest has blank UEFI variables"
fine "it has its variables"
