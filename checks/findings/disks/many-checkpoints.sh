#!/bin/bash
# many-checkpoints.sh [control]: a local disk of 4 TiB has 18 nightly checkpoints, and its guest has since written 4 KiB every 32 GiB,
# as a file system's metadata lies. It must move, unless the dry run refuses it. The control has 12 checkpoints.
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b; fleet a b; nights=18; [ -z "$CONTROL" ] || nights=12
on a qemu-img create -q -f qcow2 "$IMAGES/vm.qcow2" 4T; boot a vm "$(drive 0 qcow2 "$IMAGES/vm.qcow2" "cache='none'")"
for night in $(seq $nights); do v a checkpoint-create-as vm "night-$night" >/dev/null || fail checkpoint; done
mapfile -t writes < <(for at in $(seq 0 127); do echo "w 0 $((at << 25)) 4 1"; done); ask a vm "${writes[@]}"
await 60 listed vm || fail "it is not listed"
decant host drain a --dry-run || fine "the dry run refuses it"
timeout 100 decant host drain a 2>&1 | grep -v " left" | tail -n 5 | cut -c-330
runs b vm && fine "it has moved"
failures=$(grep -c "migration is failed.*they take over" "$W/controller.log") || fail "it failed for another reason"
bug "the dry run passed, and $failures moves have each copied the disk, paused the guest and failed"
