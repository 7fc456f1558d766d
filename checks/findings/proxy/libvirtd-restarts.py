#!/usr/bin/env -S python3 -B
"""libvirtd-restarts.py CASE: a libvirtd restarts in a call that is passed on.

  switch    the source's, before it has noted that postcopy has begun. The guest never runs on b, so it must run on a.
  postcopy  the destination's, in postcopy. The guest moves, so the call must succeed
  confirm   the source's, as its QEMU ends. The shared disk must keep its owner

Only a proxy of the last release lets such a call enter postcopy, so the first two need `released=proxy`."""

import os
import re
import signal
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from rig import (
    CALL,
    FINISH,
    PASSED_ON,
    RELAY,
    REPLY,
    Host,
    Mailbox,
    Message,
    W,
    hang_up,
    main,
    wait,
)


def migrate(a: Host, to: str, with_postcopy: bool) -> list[str]:
    """Starts the call. The list gets what virsh says, which is nothing after a success."""
    said: list[str] = []
    command = f"migrate --live --p2p --postcopy {PASSED_ON} --migrateuri tcp://b web qemu+tcp://{to}/system"
    a.slow(5 if with_postcopy else None)
    threading.Thread(target=lambda: said.append(a.virsh(command, proxied=True, check=False)), daemon=True).start()
    if with_postcopy:
        wait(lambda: '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
        a.virsh("migrate-postcopy web")
    return said


def withhold_finish(b: Host, kind: int) -> list[tuple[object, ...]]:
    """Drops Finish's call or reply. The list gets the ends of its connection."""
    reached: list[tuple[object, ...]] = []

    def on_message(message: Message, send: Callable[[], None], ends: tuple[object, ...]) -> None:
        if (message.procedure, message.kind) == (FINISH, kind):
            reached.append(ends)
        else:
            send()

    b.relay_peers(on_message)
    return reached


def switch(a: Host, b: Host) -> list[str]:
    reached = withhold_finish(b, CALL)
    said = migrate(a, RELAY, with_postcopy=True)
    wait(lambda: reached, 60, "Finish")
    a.kill("libvirtd")
    # No signal can be aimed between QEMU's switch and libvirt's note of it, so the note is taken back.
    status = Path(f"{a.dir}/run/libvirt/qemu/web.xml")
    status.write_text(re.sub("reason='post-copy'", "reason='migration'", status.read_text()).replace("perform3_done", "perform3"))
    os.kill(b.qemu(), signal.SIGKILL)
    hang_up(*reached[0])
    a.slow(None)
    a.start("libvirtd")
    if not wait(lambda: said and a.state().startswith("running"), 60):
        return [f"the guest runs nowhere: {a.state()}, {said}"]
    return ["the guest has wrong pages"] * Mailbox(a).wrong_pages()


def postcopy(a: Host, b: Host) -> list[str]:
    said = migrate(a, "b", with_postcopy=True)
    wait(lambda: b.state().startswith("running"), 60, "postcopy")
    b.kill("libvirtd")
    b.start("libvirtd")
    a.slow(None)
    wait(lambda: said and not a.qemu(), 120, "the move's end")
    assert not Mailbox(b).wrong_pages()
    return [f"the guest has moved, and its caller hears: {said[0]}"] * bool(said[0])


def confirm(a: Host, b: Host) -> list[str]:
    reached, disk = withhold_finish(b, REPLY), Path(f"{W}/shared/web.raw")
    owner = disk.stat().st_uid
    assert owner
    said = migrate(a, RELAY, with_postcopy=False)
    wait(lambda: reached, 60, "Finish")
    a.kill("libvirtd")
    os.kill(a.qemu(), signal.SIGKILL)
    a.start("libvirtd")
    wait(lambda: said, 120, "the call's end")
    return ["root has the disk of a running guest"] * (not wait(lambda: disk.stat().st_uid == owner, 30))


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.allow_postcopy()
    b.allow_postcopy()
    a.boot_guest(mib=64)
    return {it.__name__: it for it in (switch, postcopy, confirm)}[sys.argv[1]](a, b)


main(test)
