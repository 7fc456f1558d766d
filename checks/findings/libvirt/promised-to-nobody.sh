#!/bin/bash
# A dry run must give libvirt's own migration the domains that only it can move, and nobody the one that it refuses.
# promised-move-never-works.sh also moves them, within a time limit.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
numa="<cpu><numa><cell cpus='0' memory='128' unit='MiB'/></numa></cpu>"
MACHINE=pc-q35-4.2 boot a old-numa "" "$numa"
MACHINE=pc-i440fx-3.1 boot a old-memfd "" "$numa<memoryBacking><source type='memfd'/></memoryBacking>"
boot a big-vram "<video><model type='vga' vram='524288'/></video>"
boot a new-numa "" "$numa"
boot a snapshot "$(disk /srv/vms/s.qcow2)"; v a snapshot-create-as snapshot one >/dev/null || fail "the snapshot"
fleet a b
is_foretold() {
    decant host drain a --dry-run >"$W/plan" 2>&1
    [ "$(grep -Ec '^(old-numa|old-memfd|big-vram) .* libvirt, because|^new-numa .* decant$|^snapshot cannot leave.*snapshots' "$W/plan")" = 5 ]
}
await 60 is_foretold || { cat "$W/plan"; bug "the dry run promises what will not work"; }
fine "the dry run is true"
