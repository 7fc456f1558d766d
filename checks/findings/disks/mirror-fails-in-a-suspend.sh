#!/bin/bash
# mirror-fails-in-a-suspend.sh [by-stream]: a local disk has an I/O thread. A pause of its guest waits for the mirror's requests, and the destination then dies.
# The source's QEMU must live. Whether a job that ends then aborts it is a race between its own threads, so there are several rounds.
# libvirt's own mirror ends at an error, so QEMU's stream must be refused.
export TRUST=1
# shellcheck source=lib/rig.sh
. "$(dirname "$0")/lib/rig.sh"
host a; host b
on a qemu-img create -q -f qcow2 "$IMAGES/web" 64M
boot a web "$(drive 0 qcow2 "$IMAGES/web" "iothread='1'")" "<iothreads>1</iothreads>"
fleet a b; source=$(qemu_pid a web)
if [ -n "$CARRIER_MARK" ]; then
    migrate web b; grep -q 'vda has an I/O thread' "$W/outcome" || bug "QEMU's stream is not refused"
    fine "it is refused"
fi
for round in 1 2 3 4; do
    hold web Precopy
    await 60 decant vm migrate web --to b --no-wait || fail "the move"
    held web Precopy; destination=$(qemu_pid b web)
    kill -STOP "$destination"; ask a web "w 0 0 4096 $round" || fail "the guest"
    v a suspend web >/dev/null & suspend=$!
    await 20 eval "! on a timeout 1 virsh -q qemu-monitor-command web --hmp 'info status'" || fail "the pause does not wait"
    kill -9 "$destination"; wait $suspend; release web Precopy
    await 60 eval "[ \$(decant migration list | grep -c ' failed ') = $round ]" || fail "the move does not fail"
    kill -0 "$source" || bug "the source's QEMU has ended: $(grep -m 1 Assertion "$W/a/var/log/libvirt/qemu/web.log")"
    await 60 eval "v a resume web; listed web && runs a web" || bug "the guest does not run"
done
migrate web b; [[ $(ask b web "s 0 0 4096") = *"+4096=4"* ]] || bug "its next move does not bring its data"
fine "the guest has stayed, and has then moved"
