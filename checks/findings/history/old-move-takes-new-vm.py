#!/usr/bin/env python3
"""usage: [control]. x moves a -> b and is destroyed. a reboots, and its clock, which was ten minutes fast, is right again (`control`: it never was fast).
x is booted anew on a. Then the leader restarts, and hears neither host at first. Then it hears b."""
import sys
import time

sys.dont_write_bytecode = True
import common as t

fleet = t.Fleet(t.isolate(), "abc", 128, etcd=t.ETCD)
a, b, c = fleet.hosts.values()


def start():
    return t.must(fleet, "vm", "start", "x", "--host", "a", "--memory", "8MiB", "--vmm", "outsider", "--settings", '{"rate":20,"threads":1}')


t.CONTROL or a.skew(600)
start(), t.must(fleet, "vm", "migrate", "x", "--to", "b"), time.sleep(2), t.must(fleet, "vm", "destroy", "x")
a.skew(0), t.reboot(a), time.sleep(5), t.heard(fleet, "abc")
start(), time.sleep(2)
before = t.listed(fleet, "x")
t.new_leader(fleet, lambda: fleet.rules("cut", t.faults.apart([a, b], fleet.controllers)))
t.heard(fleet, "c"), time.sleep(2)
after = t.listed(fleet, "x")
print("before:", before, "\nafter:", after)
fleet.rules("cut", t.faults.apart([a], fleet.controllers)), t.heard(fleet, "bc"), time.sleep(2)
print("b is heard:", t.listed(fleet, "x"), fleet.decant("vm", "destroy", "x", "--if-failed").rc)
t.runs_on(fleet, "x") == ["a"] or t.give_up("it does not run on a")
t.verdict(after[1] != "a" and "`a`" not in (after[2] or ""), f"x runs on a and has never moved; the new leader lists it as {after}")
