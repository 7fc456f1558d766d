#!/bin/bash
# fallback-late-edit.sh [committed|power-cut]: `virsh define` on the source of libvirt's own migration, after the last page.
# It must be refused, or one of the hosts must keep that definition. With `committed`, it comes when the guest already runs on b.
# With `power-cut`, a loses power just then, and must take a define afterwards.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" delay "$([ "$1" = committed ] && echo 28 || echo 306)" "$W/struck" &
boot a web "" "$BY_LIBVIRT"; xml web "" "${BY_LIBVIRT}<title>edited</title>" >"$W/edited.xml"
fleet a b; await 60 listed web && decant vm migrate web --to b --no-wait || fail "the order"
await 120 test -e "$W/struck" || fail "Finish was not reached"
if [ "$1" = power-cut ]; then
    power_off a; power_on a; start_agent a
    await 60 v a define "$W/edited.xml" || bug "it cannot be defined after the power cut"
    fine "it can be defined"
fi
# Twice, since a refusal must not use up what caused it.
is_accepted=; for _ in 1 2; do ! v a define "$W/edited.xml" || is_accepted=yes; done
rm "$W/struck"
await 120 eval 'phase completed || phase failed' || fail "the move did not end"
[ -z "$is_accepted" ] || grep -qs edited "$W"/[ab]/etc/libvirt/qemu/web.xml || bug "the new definition is lost"
await 60 v a define "$W/edited.xml" || bug "it cannot be defined after the move"
fine "no definition is lost"
