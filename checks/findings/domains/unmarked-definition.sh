#!/bin/bash
# unmarked-definition.sh no-xattrs|as-written|agent-down: as power-cut-leaves-arrived-definition.sh, but b could not mark
# its definition as the move's. It should go all the same, once the VM runs on a again.
#   no-xattrs    b's /etc has no extended attributes
#   as-written   the power goes before b's agent has heard that the definition is written
#   agent-down   b's agent is down at the Finish of libvirt's own migration
. "$(dirname "$0")/../libvirt/lib/hosts.sh"
FALLBACK_URI='qemu+tcp://{host}:16510/system' DEFINE=11 RESUME=28 FINISH=306
[ "$1" != no-xattrs ] || mount -n --mkdir -t ramfs -o mode=755 etc "$W/b/etc" || fail "ramfs"
host a; TABLE="socket = \"$W/relay.sock\"" host b
touch "$W/steps"; mode=(steps "$W/steps"); [ "$1" != as-written ] || mode=(hold $DEFINE "$W/struck")
python3 "$LIB/relay.py" "$W/relay.sock" "$W/b/run/libvirt/libvirt-sock" "${mode[@]}" &
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 127.0.0.1:16511 127.0.0.1:16509 steps "$W/steps" &
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16511 hold $FINISH "$W/struck" & relay=$!
is_listening() { [ -S "$W/relay.sock" ] && [ "$(nsenter -t "${INIT[b]}" -n ss -Hltn | grep -c ':1651[01] ')" = 2 ]; }
await 60 is_listening || fail "the relays"
boot a web "" "$([ "$1" != agent-down ] || echo "$BY_LIBVIRT")"
fleet a b; await 60 listed web || fail "web is not listed"
case $1 in
no-xattrs) echo "$RESUME: kill -9 ${AGENT[b]} ${LIBVIRTD[b]}; touch $W/struck" >"$W/steps" ;;
agent-down) echo "$FINISH: kill -9 ${AGENT[b]}" >"$W/steps" ;;
esac
decant vm migrate web --to b --no-wait --postcopy never --postcopy-timeout 10s || fail "the order"
await 120 test -e "$W/struck" -a ! -s "$W/steps" && [ -e "$W/b/etc/libvirt/qemu/web.xml" ] || fail "b has not defined it"
kill -9 "${AGENT[b]}" 2>/dev/null; kill $relay; power_off b; power_on b
start_agent b; ip neigh flush all; on a ip neigh flush all
is_back() { decant --json host list >"$W/hosts" && ! grep -q '"unreachable_reason": "' "$W/hosts"; }
await 120 listed web 'a .*held' && await 60 is_back || fail "a's copy is not held: $(decant vm list)"
decant vm resolve web --resume && await 60 runs a web || fail "it was not resumed"
await 60 eval '[ -z "$(ls "$W/b/var/lib/libvirt/decant-leaving")" ]' || fail "b never sees to its definition"
[ -e "$W/b/etc/libvirt/qemu/web.xml" ] || fine "b has no definition"
await 60 grep -q "may not be the move's" "$W/b-agent.log" || fail "b keeps it for another reason"
bug "b keeps a definition that it could not mark"
