#!/usr/bin/env -S python3 -B
"""A caller steers a move that the proxy has left to libvirt. The source's agent gets SIGTERM between Perform and Finish, and stays away.

Finish then fails, so the guest must run on at the source. With `control` the agent is not stopped.
With `late`, Finish comes 120 s later, which is far longer than the agent waits for a silent destination."""
from rig import *

def test():
    is_late = sys.argv[1:] == ["late"]
    # Or libvirtd would hang up on the frozen caller first.
    conf = "auth_unix_rw = 'none'\nkeepalive_interval = -1\n" * is_late
    a, b = Host("a", libvirtd_conf=conf), Host("b", libvirtd_conf=conf)
    a.boot_guest(mib=32, disk_more="<shareable/>")
    a.slow(1)
    uri = "qemu+unix:///system?socket=/run/decant/libvirt-sock"
    virsh = subprocess.Popen(a.enter() + ["virsh", "-k0", "-c", uri, "migrate", "--live", "web", "qemu+tcp://b/system"])
    is_in = lambda status: f'"{status}"' in a.virsh("qemu-monitor-command web query-migrate")
    wait(lambda: is_in("active"), 90, "precopy")
    virsh.send_signal(signal.SIGSTOP)
    a.slow(None)
    wait(lambda: is_in("completed"), 90, "the end of Perform")
    if sys.argv[1:] != ["control"]:
        a.signal("agent", signal.SIGTERM)
    say("the agent has stopped:", bool(wait(lambda: a.daemons["agent"].poll() is not None, 120 if is_late else 5)))
    os.kill(b.qemu(), signal.SIGKILL)
    virsh.send_signal(signal.SIGCONT)
    assert virsh.wait(120), "the move did not fail"
    # With no agent, all that could resume it was Confirm, which has returned.
    if wait(lambda: a.state().startswith("running"), 0 if is_late and a.daemons["agent"].poll() is not None else 20):
        return []
    say(a.virsh("resume web", check=False))
    return [f"the guest is left {a.state()}"]

main(test)
