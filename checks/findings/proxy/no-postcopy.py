#!/usr/bin/env -S python3 -B
"""no-postcopy.py CASE: a call that is passed on asks for postcopy. It must never enter that, whichever socket the request comes by.

  p2p, direct   the proxy takes the request, and the guest moves in a pause. `direct` has no `--p2p`
  old           as `direct`, by `virDomainMigrate`, which makes libvirt's older calls
  away          as `direct`, but the destination's libvirtd and agent are down from precopy until the call has failed. The source must keep the guest whole
  failed        the request comes before the job has opened, and the call fails. The domain must have its own downtime limit again"""

import ctypes
import sys
import threading
from collections.abc import Callable

from rig import (
    CALL,
    LIVE,
    P2P,
    PASSING_ON,
    PERFORM,
    POSTCOPY,
    SUITE,
    UNSAFE,
    Connection,
    Host,
    LibvirtError,
    Mailbox,
    Message,
    W,
    call,
    main,
    wait,
)

CASE = sys.argv[1]


def migrate(a: Host, **more: str) -> list[str]:
    """Starts a call that is too slow to end by itself. The list gets its error, which is empty after a success."""
    domain, said = a.connect().domain(), []
    flags, slow = LIVE | POSTCOPY | UNSAFE * (SUITE == "bookworm"), ctypes.c_ulong(1)

    def run() -> None:
        try:
            if CASE in ("p2p", "failed"):
                domain.migrate("b", flags | P2P, bandwidth=1, **PASSING_ON, **{"bandwidth.postcopy": 500}, **more)
            elif CASE == "old":
                call("virDomainMigrate", domain.handle, Connection("qemu+tcp://10.9.0.2/system").handle, ctypes.c_ulong(flags), None, b"tcp://b", slow)
            else:
                a.virsh("migrate --live --postcopy --bandwidth 1 web qemu+tcp://b/system", proxied=True)
            said.append("")
        except (LibvirtError, RuntimeError) as error:
            said.append(str(error))

    threading.Thread(target=run, daemon=True).start()
    return said


def failed(a: Host) -> list[str]:
    has_come, may_go = threading.Event(), threading.Event()

    def hold_perform(message: Message, send: Callable[[], None], _ends: object) -> None:
        if (message.procedure, message.kind) == (PERFORM, CALL):
            has_come.set()
            threading.Thread(target=lambda: may_go.wait() and send(), daemon=True).start()
        else:
            send()

    a.relay(hold_perform)
    a.start("proxy")
    own = a.virsh("migrate-getmaxdowntime web")
    said = migrate(a, migrate_uri="tcp://b:7401")  # The agent has that port, so Prepare fails.
    wait(has_come.is_set, 120, "Perform")
    a.virsh("migrate-postcopy web", proxied=True)
    may_go.set()
    assert wait(lambda: said, 120, "the answer")[0], "the call has not failed"
    left = a.virsh("migrate-getmaxdowntime web")
    return [f"the next move may pause the guest for {left} ms"] * (left != own)


def away(a: Host, b: Host, said: list[str]) -> list[str]:
    b.kill("agent")  # It would end the waiting QEMU.
    b.kill("libvirtd")
    a.virsh("migrate-postcopy web", proxied=True)
    assert wait(lambda: said, 120, "the answer")[0], "the call has succeeded"
    wait(lambda: "post-copy" not in a.state(), 120, "the last page")
    b.start("libvirtd")
    b.start("agent")

    def resumes() -> bool:
        a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml", check=False)
        return a.state().startswith("running")

    if not wait(resumes, 60):
        return [f"the guest is lost: {a.state()} on a, and {b.state()} on b"]
    return ["the guest has wrong pages"] * (Mailbox(a).wrong_pages() > 0)


def test() -> list[str]:
    a, b = Host("a", proxy=CASE != "failed"), Host("b")
    a.allow_postcopy()
    b.allow_postcopy()
    a.boot_guest(mib=64, hot_mib=32, writes_a_second=2000)
    if CASE == "failed":
        return failed(a)
    said = migrate(a)
    wait(lambda: said or '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 120, "precopy")
    assert not said, said
    if CASE == "away":
        return away(a, b, said)
    if not a.virsh("migrate-postcopy web", check=False):
        return ["libvirt has switched to postcopy"]
    a.virsh("migrate-postcopy web", proxied=True)
    if not wait(lambda: said, 120) or said[0]:
        return [f"the forced move has not completed: {said}"]
    return ["b does not have the only copy, whole"] * bool(a.qemu() or Mailbox(b).wrong_pages())


main(test)
