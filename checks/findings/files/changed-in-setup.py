#!/usr/bin/env -S SUITE=trixie PYTHONPATH=checks/findings/proxy python3 -B
"""changed-in-setup.py CASE [WAY]: something that a move has examined changes. The move must fail, and leave the guest whole on its source.
A way is `engine`, `stream`, `proxy-engine` or `proxy-stream`. A site's hook holds Prepare at a FIFO, and a relay holds the other calls.

restart    in Prepare, a tenant restarts the domain, unseen by its agent
commit     the same, and folds its overlay into its base in between
snapshot   just before Begin, a tenant takes an internal snapshot. From Begin on, the job keeps that out
orphan     in Prepare, the controller freezes. The source must end its job, so that a tenant can take that snapshot
template   in Prepare, `qemu-img commit` on the destination's base, which must be refused instead of the move
copied     in Prepare, a copy in place onto that base, which ignores locks and leaves its time as it was
late       the same, as the guest is about to be paused
source     the same, onto the source's base
place      in Prepare, a write to the blank overlay that awaits the copy, which must be kept
touched    in Prepare and again before the pause, both bases are touched, as by Nova. The move must complete
"""

import itertools
import os
import signal
import sys
import threading

import rig
from domain import IMAGES, SHARED, Domain, prepare_storage
from hosts import DECANT, Host, spawn, start_controller
from judge import Violation
from plain import Pick, await_agent, restart
from rig import PERFORM, say, sh, wait

CASE = sys.argv[1]
WAY = next((word for word in sys.argv if word.endswith(("engine", "stream"))), "engine")
IS_PROXIED, IS_STREAMED = WAY.startswith("proxy"), WAY.endswith("stream")
SUSPEND, BEGIN = 34, 302
BASE = f"{IMAGES}/base.qcow2"
WRITTEN = "was written to after it had been compared"
CAUSES = {"restart": "restarted", "commit": "restarted", "snapshot": "internal snapshots", "copied": WRITTEN, "late": WRITTEN, "source": WRITTEN,
          "place": "someone wrote to it", "orphan": "decant: "}


class Gate:
    """Holds a call of that procedure to a host's libvirtd, once so many have passed."""

    def __init__(self, host, procedure, passing=0):
        self.reached, self.opened, count = threading.Event(), threading.Event(), itertools.count()
        host.on_call = lambda called: called == procedure and next(count) == passing and (self.reached.set(), self.opened.wait())

    def act(self, action):
        assert self.reached.wait(90), "the call never came"
        action()
        self.opened.set()


class PrepareGate:
    def __init__(self, host):
        self.fifo, self.hook = host.path("/run/prepare"), host.path("/etc/libvirt/hooks/qemu.d/site")
        os.mkfifo(self.fifo)
        self.hook.write_text('#!/bin/sh\n[ "$2" != prepare ] || [ ! -e /run/prepare ] || cat /run/prepare\n')
        self.hook.chmod(0o755)

    def act(self, action):
        with open(self.fifo, "w"):
            action()
            self.fifo.unlink()


def order(web, b):
    await_agent(web)
    if IS_PROXIED:
        for disk in "vda", "vdc":
            web.create_image(b, disk)
        options = "--live --p2p --persistent --undefinesource --copy-storage-inc --migrate-disks vda,vdc"
        return web.host.spawn(f"virsh -q -c qemu+unix:///system?socket=/run/decant/libvirt-sock migrate {options} web qemu+tcp://b/system")
    wait(lambda: {"web", "a", "running"} <= set(sh(f"{DECANT} vm list").split()), 60, "the controller to list it")
    return spawn(f"{DECANT} vm migrate web --to b")


def restart_unseen(web, between):
    boots = web.read_console().boots
    web.host.signal("agent", signal.SIGSTOP)
    web.host.sh(f"virsh destroy web --graceful && {between} && virsh start web")
    web.host.signal("agent", signal.SIGCONT)
    web.await_writes(boots + 1)


def take_snapshot(web):
    web.host.virsh("snapshot-create-as web kept --no-metadata")


def update_template(host):
    host.sh(f"cd {IMAGES}; qemu-img create -f qcow2 -F qcow2 -b base.qcow2 update.qcow2 && qemu-io -c 'write -P 0x11 16M 2M' update.qcow2")
    say("qemu-img commit:", host.sh(f"qemu-img commit {IMAGES}/update.qcow2", check=False))


def copy_in_place(host):
    host.sh(f"""set -e; cp -p {BASE} {BASE}.new; qemu-io -c 'write -P 0x11 16M 2M' {BASE}.new; touch -r {BASE} {BASE}.new
        dd if={BASE}.new of={BASE} conv=notrunc; touch -r {BASE}.new {BASE}""")


def snapshot_without(controller, web):
    assert "None" not in web.host.virsh("domjobinfo web"), "the source holds no job"
    controller.send_signal(signal.SIGSTOP)
    wait(lambda: "None" in web.host.virsh("domjobinfo web"), 60, "the job's end")
    take_snapshot(web)
    controller.send_signal(signal.SIGCONT)


def disturb(web, a, b, in_prepare, controller):
    """Orders the move, and makes the change at its step."""
    if CASE == "snapshot":
        await_agent(web)
        # The proxy tries the engine first.
        before_begin, move = Gate(a, BEGIN, passing=int(IS_PROXIED and IS_STREAMED)), order(web, b)
        before_begin.act(lambda: take_snapshot(web))
        in_prepare.fifo.unlink()
        return move

    def touch():
        for host in a, b:
            host.sh(f"touch {BASE}")

    before_pause, move = Gate(a, PERFORM if IS_STREAMED else SUSPEND), order(web, b)
    in_prepare.act({
        "restart": lambda: restart_unseen(web, "true"),
        "commit": lambda: restart_unseen(web, f"qemu-img commit {web.disks['vdc']}"),
        "orphan": lambda: snapshot_without(controller, web),
        "template": lambda: update_template(b),
        "copied": lambda: copy_in_place(b),
        "place": lambda: b.sh(f"qemu-io -c 'write -P 0x11 16M 1M' {web.disks['vdc']}"),
        "touched": touch,
    }.get(CASE, lambda: None))
    if late := {"late": lambda: copy_in_place(b), "source": lambda: copy_in_place(a), "touched": touch}.get(CASE):
        before_pause.act(late)
    before_pause.opened.set()
    return move


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    a, b = hosts = [Host("a"), Host("b")]
    prepare_storage(hosts)
    in_prepare = PrepareGate(b)
    # libvirtd looks for hooks as it starts.
    b.kill("libvirtd")
    for host in hosts:
        host.serve(has_proxy=IS_PROXIED, trusts_peers=WAY == "stream")
    controller = None if IS_PROXIED else start_controller(hosts)
    web = Domain("web", a, Pick(), by_stream=IS_STREAMED, has_state=False)
    move = disturb(web, a, b, in_prepare, controller)
    said = move.communicate()[0].strip()
    say("the move:", said[-400:])
    cause = CAUSES.get(CASE)
    if cause and move.returncode == 0:
        return ["the move has completed"]
    if not cause and move.returncode:
        return [f"the move has failed: {said}"]
    # The proxy's move has its own QEMU in hand, and sees that end.
    if cause and cause not in said and not (IS_PROXIED and cause == "restarted"):
        return [f"the move has failed for another cause: {said}"]
    web.host, other = (a, b) if cause else (b, a)
    wait(lambda: not other.qemu("web"), 60, "the other QEMU's end")
    try:
        web.await_writes()
    except Violation as violation:
        return [str(violation)]
    if CASE in ("snapshot", "orphan") and "kept" not in a.sh(f"qemu-img snapshot -U -l {web.disks['vda']}"):
        return ["its snapshot is gone"]
    if CASE == "place" and not b.sh(f"qemu-io -r -c 'read -P 0x11 16M 1M' {web.disks['vdc']}", check=False).startswith("read "):
        return ["what was written there is gone"]
    # Its own base has been spoiled, so it would find other contents.
    if CASE == "source":
        return []
    wrong = restart(web)
    web.host.virsh("destroy web")
    is_free = wait(lambda: not any("lock" in host.sh(f"qemu-io -c quit {BASE}", check=False) for host in hosts), 30)
    return wrong + ["a base stays locked"] * (not is_free)


rig.main(test)
