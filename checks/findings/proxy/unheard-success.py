#!/usr/bin/env -S python3 -B
"""unheard-success.py CASE: a move by QEMU's stream succeeds, and the proxy dies before it has heard that.

  forgotten    an agent has seen the move through, and has died before it could tell anyone
  unreachable  the destination's libvirtd is down when the agent asks it
  forged       no success: an escaped guest writes libvirt's line for one into the domain's log, and ends"""
import glob
from rig import *

def test():
    # libvirtd must not give up on the frozen proxy.
    a, b = Host("a", mbit=2, libvirtd_conf="auth_unix_rw = 'none'\nkeepalive_interval = -1\n"), Host("b")
    a.boot_guest(mib=64, disk_more="<shareable/>")
    domain, is_held, is_free = a.connect().domain(), threading.Event(), threading.Event()
    def poll():
        if polls and polls[-1][1].get("memory_processed"):
            is_held.set(), is_free.wait()
        polls.append(Domain.job(domain))
        return polls[-1]
    domain.job, polls = poll, []
    nova = Nova(domain, "b")
    wait(is_held.is_set, 90, "a poll of the move")
    wait(lambda: any(b"\0stand-by\0" in sh(f"cat /proc/{it}/cmdline", check=False).encode() for it in a.processes()), 60, "the stand-by")
    a.signal("proxy", signal.SIGSTOP)
    if sys.argv[1] == "forged":
        [log] = glob.glob(f"{a.dir}/var/log/libvirt/qemu/*.log")
        with open(log, "a") as file:
            file.write("2000-01-01 00:00:00.000+0000: shutting down, reason=migrated\n")
        os.kill(int(a.qemu()), signal.SIGKILL)
        wait(lambda: a.state().startswith("shut") and not b.qemu(), 120, "the guest's end")
        a.kill("proxy")
        is_free.set()
        wait(lambda: nova.said, 90, "the call's end")
        return ["the guest has ended, and its caller hears of a success"] * (nova.said == "success")
    a.slow(None)
    wait(lambda: a.phase() == "completed" and not a.qemu(), 120, "the move's end")
    if sys.argv[1] == "forgotten":
        a.kill("agent"), a.start("agent")
    else:
        b.kill("libvirtd")
    assert not nova.said, nova
    a.kill("proxy")
    is_free.set()
    wait(lambda: nova.said and nova.record, 90, "Nova's record")
    say(nova)
    assert b.qemu(), "the guest is not on b"
    return ["the guest has moved, and Nova records the source"] * ((nova.said, nova.record) != ("success", "completed"))

main(test)
