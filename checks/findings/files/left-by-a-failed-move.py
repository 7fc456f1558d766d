#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""left-by-a-failed-move.py CASE: a move of a local disk fails, and must leave nothing behind.

bitmap  The source's agent dies, and its last command reaches QEMU only after its guard has cleared up.
copies  The destination's QEMU and libvirtd die at Finish, and an operator resumes the guest on its source.
"""

import random
import sys
import threading

import rig
from domain import SHARED, build_guest
from hosts import DECANT, spawn, start_controller
from local_disks import VolumeHost
from rig import FINISH, say, sh, wait
from writer import Writer


def bitmap(domain, order):
    source, is_sent, may_arrive = domain.host, threading.Event(), threading.Event()

    def hold(message):
        if b'"block-dirty-bitmap-add"' in message and not is_sent.is_set():
            is_sent.set()
            may_arrive.wait()

    source.on_message = hold
    caller = spawn(order)
    wait(is_sent.is_set, 60, "the first bitmap")
    source.kill("agent")
    wait(lambda: not any(source.path("/var/lib/libvirt/qemu").glob("domain-*/decant-seeding")), 60, "the guard's sweep")
    may_arrive.set()
    wait(domain.leaks, 60, "the late command")
    source.revive()
    caller.wait()
    return [] if wait(lambda: not domain.leaks(), 30) else domain.leaks()


def copies(domain, order):
    destination, calls = domain.other(), []

    def die(procedure):
        calls.append(procedure)
        if FINISH in calls[:-1]:
            destination.on_call = lambda _: None
            sh(f"kill -9 {destination.qemu('db')}")
            destination.kill("libvirtd")

    destination.on_call = die
    say(sh(order, check=False))
    destination.revive()
    wait(lambda: "resumed" in sh(f"{DECANT} vm resolve db --resume", check=False), 60, "the resume")
    return [] if wait(lambda: not domain.stray_files(), 30) else [f"{path} has the disk's name" for path in domain.stray_files()]


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    build_guest("writer")
    hosts = [VolumeHost("a"), VolumeHost("b")]
    for host in hosts:
        host.serve()
    start_controller(hosts)
    domain = Writer("db", hosts, ["qcow2: cache='none'"], random.Random(1))
    wait(lambda: "db" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    return {"bitmap": bitmap, "copies": copies}[sys.argv[1]](domain, f"{DECANT} vm migrate db --to {domain.other().name}")


rig.main(test)
