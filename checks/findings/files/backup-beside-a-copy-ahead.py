#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""backup-beside-a-copy-ahead.py: a tenant begins a pull backup just as a copy ahead has started QEMU's NBD server. It must work."""

import random
import threading

import rig
from domain import SHARED, build_guest
from hosts import DECANT, spawn, start_controller
from local_disks import VolumeHost
from rig import say, sh, wait
from writer import Writer


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    domain = Writer("db", hosts, ["raw"], random.Random(1))
    source, serves = domain.host, threading.Event()
    wait(lambda: "running" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    source.on_message = lambda call: b'"block-export-add"' in call and (serves.set(), threading.Event().wait())
    spawn(f"{DECANT} host drain {source.name} --prepare")
    wait(serves.is_set, 120, "the copy ahead")
    say(said := source.virsh(domain.backup_command(domain.local[0]), check=False))
    return [f"the tenant's backup is refused: {said.splitlines()[0]}"] if "error" in said else []


rig.main(test)
