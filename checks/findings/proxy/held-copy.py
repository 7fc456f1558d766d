#!/usr/bin/env -S python3 -B
"""usage: held-copy.py whole|stale|unasked timeout=SECONDS

The source loses its destination just after the commit, for longer than the timeout, and holds its copy. There is no controller. The call must wait, since nothing says where the guest is.
`whole`: the destination has lost power before it ran the guest. The copy must be resumed on request.
`stale`: the guest runs there, behind a cut. Once that heals, the call must succeed, and the copy be gone.
`unasked`: the same, with nobody left to follow the call. The copy must be discarded on request, and never resumed."""
from rig import *

def test():
    a, b = Host("a", mbit=5), Host("b", agent=False)
    finish = b.gate_finish()
    a.boot_guest(mib=64)
    a.virsh("migrate-setmaxdowntime web 8000")
    nova = Nova(a.connect().domain(), "b", downtime_ms=8000)
    nova.await_precopy()
    finish.clear()
    a.slow(None)
    wait(lambda: b.phase().startswith("postcopy"), 120, "the commit")
    of_source, of_destination = (it.report()["migrations"][0]["parameters"]["postcopy_timeout_ms"] for it in (a, b))
    wrong = ["the destination does not time out first"] * (not (of_destination and of_destination < of_source))
    if "whole" in sys.argv:
        b.power_off()
    else:
        a.kill("agent")
        finish.set()
        wait(lambda: b.phase() == "completed", 60, "the guest to arrive")
        b.cut()
        if "unasked" in sys.argv:
            [os.kill(it, signal.SIGKILL) for it in a.processes() if b"\0stand-by\0" in sh(f"cat /proc/{it}/cmdline", check=False).encode()]
            a.kill("proxy")
        a.start("agent")
    wait(lambda: a.phase() == "failed", 2 * PATIENCE, "the source's timeout")
    if "unasked" not in sys.argv and wait(lambda: nova.said, 3):
        return [f"the call has ended with no word of the guest: {nova}"]
    resolve = lambda how: a.sh(f"{W}/decant vm resolve web --{how} --local={a.dir}/agent.toml", check=False)
    runs = lambda: a.state().startswith("running")
    if "whole" in sys.argv:
        say("--resume:", resolve("resume"))
        wrong += ["the call does not fail"] * (wait(lambda: nova.said, 60) in (None, "success"))
        return wrong + ["the guest does not run unharmed"] * (not runs() or Mailbox(a).wrong_pages() > 0)
    b.cut(False)
    if "stale" in sys.argv:
        wait(lambda: nova.said and nova.record, 120)
        has_moved = (nova.said, nova.record, a.state()) == ("success", "completed", "undefined") and not Mailbox(b).wrong_pages()
        return wrong + [f"the guest has moved, and is {a.state()} on a: {nova}"] * (not has_moved)
    wait(lambda: "error" not in a.sh("virsh -c qemu+tcp://b/system hostname", check=False), 60, "the cut to heal")
    say("--resume:", said := resolve("resume"))
    wrong += ["the stale copy was not refused"] * ("this copy is stale" not in said or runs())
    say("--discard:", resolve("discard"))
    wrong += ["the stale copy is still there"] * (not wait(lambda: not a.qemu(), 60))
    return wrong + ["the guest was harmed"] * (Mailbox(b).wrong_pages() > 0)

main(test)
