#!/usr/bin/env -S PYTHONPATH=checks/findings/files python3 -B
"""nova-deletes.py CASE [stream] [timeout=SECONDS]: Nova block-migrates a server, and then cleans up or rolls back, as its polls tell it to.
The host in its record must have every confirmed write, and a guest that could run must still run.

  off        the guest has powered itself off before the call
  set-up     its QEMU is killed while the destination prepares
  lost       the source's QEMU is killed in postcopy, after the guest has written on the destination
  restarted  the source's agent restarts in postcopy, and the destination's QEMU is killed; later the server moves back cold
  rebooted   the destination loses power in postcopy, and boots again
  cut        the link between the hosts is cut as the guest starts on the destination; a controller reaches both
  dead       the same with no controller, and the source's QEMU is killed behind the cut
  given-up   the same, and an operator ends the call before the link is back; Nova must then delete nothing
  taken-back the same, but the operator takes the server back on its source, where it writes, and stops"""

import os
import signal
import sys
import threading

import local_server as server
from hosts import start_controller
from rig import (
    BY_STREAM,
    CALL,
    FINISH,
    PATIENCE,
    POSTCOPY,
    WAY,
    Host,
    W,
    main,
    say,
    wait,
)

PREPARE = 303
CASE = sys.argv[1]
IS_CUT = CASE in ("cut", "dead", "given-up", "taken-back")
IS_LOST = CASE in ("lost", "restarted", "rebooted")


def test() -> list[str]:
    a, b = Host("a", mbit=8 if IS_LOST else None), Host("b", agent=False, proxy=False)
    has_struck = threading.Event()

    def strike(message, send, _) -> None:
        due = PREPARE if CASE == "set-up" else FINISH
        if CASE != "off" and (message.procedure, message.kind) == (due, CALL) and not has_struck.is_set():
            if CASE == "set-up":
                os.kill(a.qemu(), signal.SIGKILL)
                wait(lambda: a.state().startswith("shut"), 60)
            else:
                b.sh(f"ip route add blackhole {a.ip}")
            has_struck.set()
        send()

    IS_LOST or b.relay(strike)
    b.start("agent"), b.start("proxy")
    CASE == "cut" and start_controller([a, b])
    server.boot(a, [b], BY_STREAM * (WAY == "stream"))
    if CASE == "off":
        server.power_off_from_inside(a)
        wait(lambda: a.state().startswith("shut"), 60, "the guest to power off")
    nova = server.migrate(a, b, POSTCOPY * IS_LOST)
    has_ended = lambda: nova.said and nova.record
    if IS_LOST:
        nova.await_postcopy(b)
        server.await_writes(5)
        assert not nova.said, "the move is over already"
        if CASE == "restarted":
            a.kill("agent")
            os.kill(b.qemu(), signal.SIGKILL)
            a.start("agent")
        elif CASE == "rebooted":
            b.power_off(), b.boot()
        else:
            os.kill(a.qemu(), signal.SIGKILL)
        wait(lambda: not b.qemu(), 90, "the guest's end")
    elif IS_CUT:
        wait(lambda: has_struck.is_set() and b.phase() == "completed", 90, "the guest to arrive")
        if CASE == "cut":
            wait(has_ended, 90)
        else:
            os.kill(a.qemu(), signal.SIGKILL)
            wait(lambda: a.phase() == "failed", PATIENCE, "the source's timeout")
            wait(has_ended, 3)
        if CASE == "given-up":
            say(a.sh(f"{W}/decant vm resolve web --discard --local={a.dir}/agent.toml", check=False))
            wait(has_ended, 60)
        if CASE == "taken-back":
            b.virsh("'destroy web; undefine web'")
            say(a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml"))
            server.CONSOLE.write_text("")
            server.hard_reboot(a)
            a.virsh("destroy web")
            wait(lambda: not any(vm["state"] == "running" for vm in a.report()["vms"]), 60, "the agent to see that")
        b.sh(f"ip route delete blackhole {a.ip}")
    if not wait(has_ended, 90):
        return [f"the call does not end: {nova}"]
    say(nova)
    home = server.clean_up(nova, a, b)
    if IS_CUT and CASE != "taken-back":
        if not b.qemu():
            return ["Nova's rollback has destroyed the guest"]
        b.virsh("suspend web")
    if (nova.said == "success") != (CASE in ("cut", "dead")):
        return [f"the call's answer is wrong: {nova}"]
    if missing := server.missing_writes(b if CASE == "given-up" else home):
        return [f"Nova records {home.name}, and {missing} confirmed writes are gone"]
    if CASE == "restarted":
        wait(lambda: not a.sh("ls /var/lib/libvirt/decant/away", check=False), 30)
    if CASE in ("off", "set-up") or IS_LOST:
        server.hard_reboot(home)
    if CASE == "restarted":
        b.virsh("destroy web")
        server.make_disk(a)
        if not wait(lambda: "error" not in a.virsh(f"create {W}/shared/web.xml", check=False), 30):
            return ["the old source refuses the server after a cold move"]
    return []


main(test)
