#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""odd-size.py [shared]: moves a guest whose raw disk has `cache='none'`, ends in part of a 4 KiB block, and begins with a hole.

The move must be refused, and go through once the advice has been followed.
"""

import random
import sys

import local_disks
import rig
from domain import SHARED, build_guest
from hosts import DECANT, start_controller
from local_disks import VolumeHost
from rig import say, sh, wait
from writer import Writer


def test() -> list[str]:
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    if sys.argv[1:] == ["shared"]:
        local_disks.IMAGES = SHARED
    domain = Writer("db", hosts, ["raw: cache='none' discard='unmap'"], random.Random(1))
    domain.tenant(f"blockresize db vda {(30 << 20) + 512}B")
    # As the guest's discard of its first block would.
    domain.host.sh(f"fallocate --punch-hole --length 4096 {domain.local[0].path}")
    wait(lambda: "db" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    destination = domain.other()
    migrate = f"{DECANT} vm migrate db --to {destination.name} 2>&1"
    say(refusal := sh(migrate, check=False))
    if not domain.host.state("db").startswith("running") or "virsh blockresize" not in refusal:
        return ["the move was not refused"]
    domain.tenant(f"blockresize db vda {(30 << 20) + 4096}B")
    say(sh(migrate, check=False))
    return [] if destination.state("db").startswith("running") else ["the disk does not move once it is resized"]


rig.main(test)
