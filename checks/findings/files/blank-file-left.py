#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""blank-file-left.py: the destination's libvirtd dies as it is asked to prepare. The blank file that was made for the disk must go."""

import random

import rig
from domain import SHARED, build_guest
from hosts import DECANT, start_controller
from local_disks import VolumeHost
from move import CALLS
from rig import say, sh, wait
from writer import Writer


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    domain = Writer("db", hosts, ["qcow2: cache='none'"], random.Random(1))
    destination, was_made = domain.other(), []
    place = destination.path(domain.local[0].path)
    wait(lambda: "db" in sh(f"{DECANT} vm list"), 60, "the controller to list it")

    def die_at_prepare(procedure):
        if procedure == CALLS["Prepare"]:
            was_made.append(place.exists())
            destination.kill("libvirtd")

    destination.on_call = die_at_prepare
    say(sh(f"{DECANT} vm migrate db --to {destination.name}", check=False))
    assert was_made == [True], was_made
    return [] if wait(lambda: not place.exists(), 30) else ["a blank file has the disk's name"]


rig.main(test)
