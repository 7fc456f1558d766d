#!/usr/bin/env -S python3 -B
"""The source's agent is killed, or frozen, in the pause of a proxied move. The guest must run on the source before that agent is back.

Then the caller must hear of the failure, and the next move must work."""
from rig import *
import pathlib

PAUSING, STAYED = 1, 4

def step(host):
    """The last byte of the marker on the file that stands in for the guest's RAM."""
    for path in pathlib.Path(f"/proc/{host.holder.pid}/root/run/decant/memory").rglob("*"):
        try:
            return os.getxattr(path, "trusted.decant.step")[-1]
        except OSError:
            pass

def test():
    a, b, wrong = Host("a"), Host("b"), []
    a.boot_guest(mib=64)
    for number, flags in (signal.SIGKILL, NOVA | POSTCOPY), (signal.SIGSTOP, NOVA | POSTCOPY), (signal.SIGKILL, NOVA), (signal.SIGSTOP, NOVA):
        case = f"{number.name} {'with' if flags & POSTCOPY else 'without'} postcopy"
        nova = Nova(a.connect().domain(), "b", flags, bandwidth=4)
        nova.await_precopy()
        # So that it cannot load the devices, and there is no commit.
        os.kill(arrival := b.qemu(), signal.SIGSTOP)
        nova.force_complete()
        wait(lambda: step(a) == PAUSING and a.state().startswith("paused"), 90, "the pause")
        a.signal("agent", number)
        runs = wait(lambda: step(a) == STAYED and a.state().startswith("running"), 60)
        say(f"{case}: on a: {a.state()}.", nova)
        if not runs:
            return [f"{case}: the guest stays paused"]
        sh(f"kill -CONT {arrival}", check=False)
        a.signal("agent", signal.SIGCONT) if number == signal.SIGSTOP else a.start("agent")
        is_calm = lambda: nova.said and nova.record and not b.report()["vms"] and [it["state"] for it in a.report()["vms"]] == ["running"]
        has_ended = wait(is_calm, 90)
        say(f"  with the agent back: on a: {a.state()}; on b: {b.state()}.", nova)
        if not has_ended or not a.state().startswith("running") or b.qemu() or Mailbox(a).wrong_pages():
            return [f"{case}: a does not have the only copy, whole"]
        wrong += [f"{case}: it stayed, and its caller does not hear so"] * (nova.said == "success" or nova.record == "completed")
        time.sleep(2)
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY)
    wait(lambda: nova.said and nova.record, 90)
    has_moved = (nova.said, nova.record, a.state()) == ("success", "completed", "undefined") and not Mailbox(b).wrong_pages()
    return wrong + [f"the guest cannot move afterwards: {nova}"] * (not has_moved)

main(test)
