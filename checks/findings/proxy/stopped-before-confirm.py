#!/usr/bin/env -S python3 -B
"""A caller steers a move that the proxy has left to libvirt. The source's agent gets SIGTERM between Perform and Finish, and stays away.

Finish then fails, so the guest must run on at the source. With `control` the agent is not stopped."""
from rig import *

def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32, disk_more="<shareable/>")
    a.slow(1)
    uri = "qemu+unix:///system?socket=/run/decant/libvirt-sock"
    virsh = subprocess.Popen(a.enter() + ["virsh", "-k0", "-c", uri, "migrate", "--live", "web", "qemu+tcp://b/system"])
    is_in = lambda status: f'"{status}"' in a.virsh("qemu-monitor-command web query-migrate")
    wait(lambda: is_in("active"), 90, "precopy")
    virsh.send_signal(signal.SIGSTOP)
    a.slow(None)
    wait(lambda: is_in("completed"), 20, "the end of Perform")
    if sys.argv[1:] != ["control"]:
        a.signal("agent", signal.SIGTERM)
    say("the agent has stopped:", bool(wait(lambda: a.daemons["agent"].poll() is not None, 5)))
    os.kill(b.qemu(), signal.SIGKILL)
    virsh.send_signal(signal.SIGCONT)
    assert virsh.wait(120), "the move did not fail"
    if wait(lambda: a.state().startswith("running"), 20):
        return []
    say(a.virsh("resume web", check=False))
    return [f"the guest is left {a.state()}"]

main(test)
