#!/bin/bash
# backup-behind-a-move.sh: a tenant's backup waits for a move's job, and the move is cancelled. Its mirror must be gone before that job ends.
export DECANT_LOG=info,decant_libvirt=trace
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
on a qemu-img create -q -f qcow2 "$IMAGES/web" 16M
boot a web "$(drive 0 qcow2 "$IMAGES/web")"
hold web Precopy; fleet a b
await 60 listed web || fail "web is not listed"
decant vm migrate web --to b --no-wait >/dev/null || fail "the move"
held web Precopy
v a backup-begin web >"$W/backup" 2>&1 & backup=$!
await 3 grep -q . "$W/backup" && fail "it does not wait: $(cat "$W/backup")"
decant migration cancel web >/dev/null || fail "the cancel"
wait $backup || bug "the backup is refused: $(cat "$W/backup")"
# The backup may lose its race with the clearing. 307 is Confirm, which ends the job.
calls() { grep -Eo 'blockdev-mirror|job-dismiss|procedure=307' "$W/a-agent.log" | sed -n '/mirror/,$p' | uniq | xargs; }
# A queue writes the log.
has_logged_confirm() { [[ $(calls) = *307* ]]; }
await 30 has_logged_confirm; order=$(calls)
[ "$order" = "blockdev-mirror job-dismiss procedure=307" ] || bug "libvirt was asked for: $order"
runs a web || bug "the guest does not run"
fine "the backup begins"
