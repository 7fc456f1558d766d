#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy SUITE=bookworm python3 -B
"""stop-in-handshake.py: a move takes over from a copy ahead that is just connecting to QEMU 7.2's NBD server. The guest must move."""

import os
import random
import signal
import threading

import rig
from domain import SHARED, build_guest
from hosts import DECANT, spawn, start_controller
from local_disks import VolumeHost
from rig import say, sh, wait
from writer import Writer


class Source(VolumeHost):
    """Holds back the answer that lets the copy ahead connect, and notes which of QEMU's commands have been answered."""

    def __init__(self, name):
        self.asked, self.answered = {}, []
        self.is_holding, self.may_connect = threading.Event(), threading.Event()
        super().__init__(name)

    def pass_on(self, message, send, ends):
        if message.kind == rig.CALL:
            self.asked[ends[0]] = message
        elif message.kind == rig.REPLY:
            self.answered.append(call := self.asked.pop(ends[1], b""))
            if b'"block-export-add"' in call:
                self.is_holding.set()
                self.may_connect.wait()
        super().pass_on(message, send, ends)

    def is_taking_over(self):
        """A move clears any old mirror and asks for QEMU's version, and then ends the copy ahead."""
        return b'"query-version"' in b"".join(self.answered).partition(b"decant-mirror-0")[2]


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    source, destination = hosts = [Source("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    domain = Writer("db", hosts, ["qcow2: cache='none'"], random.Random(1))
    assert domain.host is source
    wait(lambda: "db" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    spawn(f"{DECANT} host drain a --prepare")
    wait(source.is_holding.is_set, 120, "the copy ahead")
    move = spawn(f"{DECANT} vm migrate db --to b")
    wait(source.is_taking_over, 120, "the move")

    # The handshake lasts for as long as QEMU stands still. An agent that is right does nothing meanwhile, however long it is given.
    qemu = source.qemu("db")
    os.kill(qemu, signal.SIGSTOP)
    source.may_connect.set()
    wait(lambda: any(b'"nbd-server-stop"' in call for call in list(source.asked.values())), 2)
    os.kill(qemu, signal.SIGCONT)
    if not wait(lambda: any(b'"nbd-server-stop"' in call for call in source.answered), 60):
        return ["QEMU hangs as it stops its server"]
    say(move.communicate()[0])
    if move.returncode:
        return ["the move has failed"]
    domain.host = destination
    domain.scan()
    return []


rig.main(test)
