#!/bin/bash
# fallback-late-edit.sh [unseen|power-cut]: `virsh define` on the source of libvirt's own migration, after the last page and so too late for a cancel.
# It must be refused, or one of the hosts must keep that definition. With `unseen`, a's agent does not get to look before libvirt removes it.
# With `power-cut`, a loses power just then, and must take a define afterwards.
FALLBACK_URI='qemu+tcp://{host}:16510/system'
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
nsenter -t "${INIT[b]}" -n python3 "$LIB/relay.py" 10.9.0.3:16510 127.0.0.1:16509 delay 306 "$W/struck" &
boot a web "" "$BY_LIBVIRT"; xml web "" "${BY_LIBVIRT}<title>edited</title>" >"$W/edited.xml"
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait || fail "the order"
await 120 test -e "$W/struck" || fail "Finish was not reached"
if [ "$1" = power-cut ]; then
    power_off a; power_on a; start_agent a
    await 60 v a define "$W/edited.xml" || bug "it cannot be defined after the power cut"
    fine "it can be defined"
fi
[ "$1" != unseen ] || kill -STOP "${AGENT[a]}"
# Twice, since a refusal must not use up what caused it.
is_accepted=; for _ in 1 2; do ! v a define "$W/edited.xml" || is_accepted=yes; done
rm "$W/struck"
has_left() { ! v a list --name | grep -q web; }
await 60 has_left || fail "libvirt did not finish"
kill -CONT "${AGENT[a]}"
await 120 grep -q 'Source(Left)' "$W/a-agent.log" || fail "the move did not complete"
[ -z "$is_accepted" ] || grep -qs edited "$W"/[ab]/etc/libvirt/qemu/web.xml || bug "the new definition is lost"
v a define "$W/edited.xml" >/dev/null || bug "it cannot be defined after the move"
fine "no definition is lost"
