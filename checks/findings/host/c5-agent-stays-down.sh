#!/bin/bash
# c5-agent-stays-down.sh KILL|STOP: the agent of a sandboxed QEMU gets that signal at several times after the pause has begun. The
# destination's QEMU is stopped, so there is no commit. The guest must run before that agent is back; and go on afterwards.
. "$(dirname "$0")/lib.sh"
start_fleet
boot web a; fill web 16
SOURCE=$(qemus web)
# The marker's last byte is the step, of which 1 is the pause, and 4 that the guest stays.
STRIKE='
import os, signal, sys, time
ram, agent, name, delay = sys.argv[1:]
def step():
    try: return os.getxattr(ram, "trusted.decant.step")[-1]
    except OSError: pass
while step() != 1: time.sleep(0.0001)
time.sleep(float(delay)); os.kill(int(agent), signal.Signals["SIG" + name])
deadline = time.monotonic() + 20
while step() != 4 and time.monotonic() < deadline: time.sleep(0.01)'
starts() { decant vm migrate web --no-wait --bandwidth 1mbit --max-downtime 20s &>/dev/null; }
is_alone() { [ "$(qemus web)" = "$SOURCE" ] && state_is web running; }
for delay in 0 0.001 0.003 0.3; do
    within 60 starts && within 20 phase_is web active || setup_failed "no move: $(vm_list)"
    kill -STOP "$(qemus web | grep -vx "$SOURCE")"
    timeout 60 python3 -c "$STRIKE" "$(ram_of "$SOURCE")" "$PID_a" "$1" $delay & strike=$!
    decant migration postcopy web &>/dev/null & wait $strike || setup_failed "no pause"
    within 20 ticks web || bug "SIG$1 $delay s into the pause: the guest stays paused"
    kill -CONT $(qemus web)
    if [ "$1" = STOP ]; then kill -CONT "$PID_a"; else agent a; fi
    within 60 is_alone && within 30 ticks web || bug "SIG$1 $delay s into the pause: the guest does not stay: $(vm_list)"
done
moves() { decant vm migrate web &>/dev/null; }
within 60 moves && within 30 ticks web || bug "the guest cannot move afterwards"
fixed "the guest ran again without its agent"
