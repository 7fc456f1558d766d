#!/usr/bin/env -S PYTHONPATH=checks/findings/files python3 -B
"""`decant migration postcopy` must be refused in a move whose caller has not allowed postcopy, and obeyed in one whose caller has."""

from hosts import DECANT, start_controller
from rig import NOVA, POSTCOPY, Host, Nova, main, sh, wait


def test() -> list[str]:
    a, b = Host("a", mbit=8), Host("b")
    start_controller([a, b])
    a.boot_guest(mib=64)
    wrong = []
    for flags in 0, POSTCOPY:
        nova = Nova(a.connect().domain(), "b", NOVA | flags)
        nova.await_precopy()
        wait(lambda: "active" in sh(f"{DECANT} migration list", check=False), 60, "the controller to list the move")
        said = sh(f"{DECANT} migration postcopy web", check=False)
        if flags:
            wrong += [f"an allowed postcopy does not start: {said}"] * (not wait(lambda: b.state().startswith("running"), 60))
        elif "has not allowed postcopy" not in said:
            return [f"a postcopy that is not allowed was not refused: {said}"]
        else:
            nova.tasks.append("abort")
            wait(lambda nova=nova: nova.said and not b.qemu() and "active" not in sh(f"{DECANT} migration list"), 60, "the abort")
    return wrong


main(test)
