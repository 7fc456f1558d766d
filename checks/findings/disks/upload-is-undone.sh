#!/bin/bash
# upload-is-undone.sh ahead|back [control]: an operator fills a running guest's raw volume with `virsh vol-upload`, and the guest reads that.
# Then the guest moves: after a copy ahead that came before the upload, or back to the host that it came from. It must read the same there.
# With `ahead`, the control has no copy ahead.
export SUITE=bookworm
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
for h in a b; do v $h pool-create-as vms dir --target $IMAGES >/dev/null || fail "the pool"; done
head -c 300M /dev/zero | tr '\0' '\21' >"$W/a$IMAGES/web.raw"; head -c 4M /dev/zero | tr '\0' '\273' >"$W/shared/new"
boot a web "$(drive 0 raw $IMAGES/web.raw "cache='none'")"
fleet a b; await 60 listed web || fail "web is not listed"
from=a to=b
if [ "$1" = back ]; then
    migrate web b; runs b web || fail "the first move"; from=b to=a
    await 60 compgen -G "$W/a$IMAGES/web.raw.decant-old-*" || fail "nothing is set aside"; sleep 2
elif [ -z "$CONTROL" ]; then prepare a || fail "the preparation"; fi
v $from pool-refresh vms; v $from vol-upload --pool vms web.raw /srv/vms/new --offset $((8 << 20)) || fail vol-upload
before=$(ask $from web "s 0 0 16384"); [[ $before = *=187* ]] || fail "the guest does not see the upload"
migrate web $to; runs $to web || fail "the move"
after=$(ask $to web "s 0 0 16384")
echo "on $from: $before"; echo "on $to: $after"
sleep 3; decant host clean $from | tail -n 3
[ "$before" = "$after" ] || bug "the guest reads the data from before the upload again"
fine "the guest reads the same"
