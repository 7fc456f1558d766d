#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy SUITE=bookworm python3 -B
"""mirror-fails-in-pause.py: under QEMU 7.2, the link is cut just before a busy guest's pause, so that its mirror fails as QEMU stops. QEMU must be able to mirror again."""

import random

import rig
from domain import SHARED, build_guest
from hosts import DECANT, start_controller
from local_disks import VolumeHost
from rig import say, sh, wait
from tenant import SUSPEND
from writer import Writer


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    domain = Writer("db", hosts, ["qcow2: cache='none'"], random.Random(1))
    source, destination = domain.host, domain.other()
    wait(lambda: "db" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    domain.work("n", 30)

    def cut_before_the_pause(procedure):
        if procedure == SUSPEND:
            destination.cut()
            # The relay answers only so many writes early.
            goal = domain.read_console().requests + 100
            wait(lambda: domain.read_console().requests > goal, 60)

    source.on_call = cut_before_the_pause
    migrate = f"{DECANT} vm migrate db --to {destination.name}"
    say(sh(migrate, check=False))
    source.on_call = lambda _: None
    destination.cut(False)
    wait(lambda: source.state("db").startswith("running") and not domain.monitor("query-jobs"), 60, "the move to be undone")
    if any(node["drv"] == "mirror_top" for node in domain.monitor("query-named-block-nodes", flat=True)):
        return ["QEMU keeps the mirror's filter, and can start no other"]
    domain.scan()
    return []


rig.main(test)
