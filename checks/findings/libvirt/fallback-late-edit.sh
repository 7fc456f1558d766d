#!/bin/bash
# fallback-late-edit.sh [unseen]: `virsh define` on the source of libvirt's own migration, after the last page and so too late for a cancel.
# One of the hosts must keep that definition. With `unseen`, a's agent does not get to look before libvirt removes it.
FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
TABLE="socket = '$W/relay.sock'" host a; host b
python3 "$LIB/relay.py" "$W/relay.sock" "$W/a/run/libvirt/libvirt-sock" run 164 "$W/unnoticed" true &
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 delay 306 "$W/struck" &
boot a web "" "<iothreads>1</iothreads>"
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait || fail "the order"
await 120 test -e "$W/struck" || fail "Finish was not reached"
[ "$1" != unseen ] || kill -STOP "${AGENT[a]}"
touch "$W/unnoticed"; define a web "" "<iothreads>1</iothreads><title>edited</title>"
[ "$1" = unseen ] || await 60 test ! -e "$W/unnoticed" || fail "the agent has not tried to cancel"
rm "$W/struck"
has_left() { ! v a list --name | grep -q web; }
await 60 has_left || fail "libvirt did not finish"
kill -CONT "${AGENT[a]}"
await 120 grep -q 'Source(Left)' "$W/a-agent.log" || fail "the move did not complete"
grep -qs edited "$W"/[ab]/etc/libvirt/qemu/web.xml || bug "the new definition is lost"
fine "the new definition is kept"
