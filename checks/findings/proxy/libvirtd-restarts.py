#!/usr/bin/env -S python3 -B
"""libvirtd-restarts.py CASE: a libvirtd restarts in a call that is passed on.

  switch    the source's, before it has noted that postcopy has begun. The guest never runs on b, so it must run on a.
  postcopy  the destination's, in postcopy. The guest moves, so the call must succeed
  confirm   the source's, as its QEMU ends. The shared disk must keep its owner
  precopy   the destination's, in the precopy of a call without `--p2p`. The guest must run on, with no operator
  command   the source's, in a disk's copy, while QEMU is busy with a suspend. The guest must live. The agent must be quicker than the restart

Only a proxy of the last release lets such a call enter postcopy, so the first two need `released=proxy`."""

import os
import re
import signal
import sys
import threading
import time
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


def crawl(a: Host, options: str) -> list[str]:
    """As `migrate`, for a call that is not peer to peer. It returns once that has sent something."""
    said: list[str] = []
    command = f"migrate --live {options} web qemu+tcp://b/system"
    threading.Thread(target=lambda: said.append(a.virsh(command, proxied=True, check=False)), daemon=True).start()
    wait(lambda: re.search(r"Data processed: +[\d.]+ [KM]iB", a.virsh("domjobinfo web")), 120, "the first bytes")
    return said


def precopy(a: Host, b: Host) -> list[str]:
    said = crawl(a, "--bandwidth 1")
    b.kill("libvirtd")
    if not wait(lambda: not b.qemu(), 30):
        a.virsh("migrate-setmaxdowntime web 2000000")
    assert wait(lambda: said, 120, "the call's end")[0]
    b.start("libvirtd")
    return [f"the guest is {a.state()}"] * (not wait(lambda: a.state().startswith("running"), 30))


def command(a: Host, b: Host) -> list[str]:
    a.sh("head -c 64M /dev/urandom >/var/local.raw")
    b.sh("truncate -s 64M /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    a.slow(8)
    crawl(a, "--copy-storage-all --migrate-disks vdb")
    b.cut()
    threading.Thread(target=a.virsh, args=("suspend web", False, False), daemon=True).start()
    wait(lambda: re.match(r"(occupied|background job) \([1-9]", a.virsh("domcontrol web")), 60, "QEMU to be busy")
    a.kill("libvirtd")
    a.start("libvirtd")
    time.sleep(2)  # For its first command to reach QEMU.
    b.cut(False)
    a.slow(None)
    wait(lambda: not a.qemu() or '"return"' in a.virsh("qemu-monitor-command web query-status", check=False), 120, "libvirtd to look at QEMU")
    return ["the new libvirtd has killed the guest"] * (not a.qemu())


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.allow_postcopy()
    b.allow_postcopy()
    a.boot_guest(mib=64)
    return {it.__name__: it for it in (switch, postcopy, confirm, precopy, command)}[sys.argv[1]](a, b)


main(test)
