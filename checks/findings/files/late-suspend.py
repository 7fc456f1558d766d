#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""late-suspend.py: a source's agent dies as it asks for the pause, and libvirtd acts on that only after the guard has stepped in. The guest must run on."""

import random
import threading

import rig
from domain import SHARED, build_guest
from hosts import DECANT, spawn, start_controller
from local_disks import VolumeHost
from rig import sh, wait
from tenant import SUSPEND
from writer import Writer


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    domain = Writer("db", hosts, ["raw: cache='none'"], random.Random(1))
    source, is_asked, may_pass = domain.host, threading.Event(), threading.Event()
    wait(lambda: "db" in sh(f"{DECANT} vm list"), 60, "the controller to list it")

    def hold_the_pause(procedure):
        if procedure == SUSPEND:
            is_asked.set()
            may_pass.wait()

    source.on_call = hold_the_pause
    move = spawn(f"{DECANT} vm migrate db --to {domain.other().name}")
    wait(is_asked.is_set, 120, "the pause")
    source.kill("agent")
    wait(lambda: "runs without its agent" in source.log("agent"), 60, "the guard")
    may_pass.set()
    wait(lambda: source.state("db").startswith("paused"), 60, "libvirtd to pause the guest")
    source.revive()
    print(move.communicate()[0])
    return [] if wait(lambda: source.state("db").startswith("running"), 10) else ["the guest stays paused"]


rig.main(test)
