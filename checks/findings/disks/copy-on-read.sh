#!/bin/bash
# copy-on-read.sh [by-stream]: an overlay has `copy_on_read`, and its base is on its source alone, which has no room for a second copy of that.
# The engine must read it without writing to it. QEMU's stream cannot, and must be refused.
export TRUST=1
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
on a mount -n -t tmpfs -o size=48M small "$IMAGES"; on a sh -c "head -c 32M /dev/urandom >$IMAGES/base"
on a qemu-img create -q -f qcow2 -F raw -b "$IMAGES/base" "$IMAGES/web"
boot a web "$(drive 0 qcow2 "$IMAGES/web" "copy_on_read='on'")"
fleet a b; migrate web b
taken=$(on a sh -c "du -ck $IMAGES/web*" | tail -n 1 | cut -f1)
[ "$taken" -lt 4096 ] || bug "the copy has made the overlay grow to $taken KiB"
if [ -n "$CARRIER_MARK" ]; then grep -q copy_on_read "$W/outcome" || bug "it was not refused"; else runs b web || bug "it has not moved"; fi
fine "the overlay takes $taken KiB"
