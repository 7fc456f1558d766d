#!/bin/bash
# asleep-in-stream.sh [fails]: a guest suspends itself to RAM while QEMU's stream carries it. It must not be left in a QEMU that nothing wakes.
# With `fails` the destination's QEMU dies once all is sent.
. "$(dirname "$0")/lib/hosts.sh"
host a; TABLE="socket = '$W/b.sock'" host b; touch "$W/steps"
python3 "$LIB/relay.py" "$W/b.sock" "$W/b/run/libvirt/libvirt-sock" steps "$W/steps" &
FILL=100 boot a web "" "<pm><suspend-to-mem enabled='yes'/></pm>$BY_LIBVIRT"; fleet a b; throttle a 20mbit; hold web Precopy
await 60 listed web; decant vm migrate web --to b --no-wait || fail "no move"
await 60 phase active || fail "no precopy"; held web Precopy
# 306 is Finish.
home=b; [ "$1" != fails ] || { home=a; echo "306: kill -9 $(qemu_pid b web)" >"$W/steps"; }
# The write by which a guest enters ACPI's S3.
v a qemu-monitor-command web --hmp 'o /h 0x604 0x2400'; await 20 eval 'state a web | grep -q pmsuspended' || fail "it does not sleep"
throttle a 10gbit; release web Precopy; await 60 eval 'phase completed || phase failed' || fail "the move does not end"
await 30 eval "runs $home web && v $home qemu-monitor-command web --hmp 'info status' | grep -q running" ||
    bug "it is not awake on $home: a: $(state a web); b: $(state b web)"
fine "it is awake on $home"
