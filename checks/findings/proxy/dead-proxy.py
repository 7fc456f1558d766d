#!/usr/bin/env -S python3 -B
"""The proxy dies for good after the commit, and Nova must record the destination all the same.

First with a poll under way, and an agent that was restarted during the move. With `both`, the agent is down when the proxy dies.
With `child`, the proxy's stand-by has died before it. With `all`, both hold.
With `stream`, QEMU's stream makes two moves, and in the second libvirtd is restarted instead.
With `twice`, whoever has taken the proxy's place answers the open poll, and then dies too."""
from rig import *

BOTH, CHILD = ({"all", it} & set(sys.argv) for it in ("both", "child"))
TWICE = "twice" in sys.argv

def test():
    a, b, wrong = Host("a", mbit=100), Host("b", agent=False), []
    finish = b.gate_finish()
    for vm, disk_more in ("one", ""), ("two", "<shareable/>"), ("three", "<shareable/>"):
        if (vm == "one") == (WAY == "stream"):
            continue
        a.boot_guest(vm, mib=64, disk_more=disk_more)
        nova = Nova(a.connect().domain(vm), "b", NOVA | POSTCOPY * (vm == "one"))
        if vm != "one":
            nova.await_precopy()
            finish.clear()
            wait(lambda: a.phase(vm).startswith("postcopy"), 25, "the commit")
            wait(lambda: "postmigrate" in a.virsh(f"qemu-monitor-command {vm} query-status"), 25, "Finish")
        else:
            nova.await_postcopy(b, vm)
            a.slow(10)
            if CHILD:
                stand_by = lambda: [it for it in a.processes() if b"\0stand-by\0" in sh(f"cat /proc/{it}/cmdline", check=False).encode()]
                os.kill(wait(stand_by, 10, "the stand-by")[0], signal.SIGKILL)
            a.kill("agent")
            BOTH and a.kill("proxy")
            a.start("agent")
            has_notes = lambda: "decant-caller" in sh(f"ls -l /proc/{a.daemons['agent'].pid}/fd", check=False)
            BOTH or wait(has_notes, 10)
            a.signal("libvirtd", signal.SIGSTOP)
            time.sleep(3 * nova.interval)
        assert nova.said != "success", "the move is over already"
        a.kill(part := "libvirtd" if vm == "three" else "proxy")
        part == "libvirtd" and a.start(part)
        if TWICE:
            stats = nova.stats
            wait(lambda: nova.stats is not stats, 30, "the poll's answer")
            server, = (it for it in a.processes() if sh(f"for n in $(find /proc/{it}/fd -lname '*decant-caller*' -printf '%f '); do grep FLOCK /proc/{it}/fdinfo/$n; done 2>&-", check=False).startswith("lock:"))
            os.kill(server, signal.SIGKILL)
            a.signal("libvirtd", signal.SIGCONT)
            server == a.daemons["agent"].pid and (a.kill("agent"), a.start("agent"))
        a.signal("libvirtd", signal.SIGCONT), finish.set()
        a.slow(100)
        wait(lambda: nova.said and nova.record and a.state(vm) == "undefined", 90)
        say(vm, nova, "| on b:", b.state(vm))
        wrong += [f"{vm} has moved, and Nova records the source"] * ((nova.said, nova.record, a.state(vm)) != ("success", "completed", "undefined"))
        part == "proxy" and a.start(part)
    return wrong

main(test)
