#!/usr/bin/env python3
"""The leader and a host lose their power, and etcd's leader loses its own 2 s later. Another controller should answer within 10 s.
together: all three go at once. control: etcd's leader is spared."""
import sys
import time

sys.dont_write_bytecode = True
from common import CONTROL, Fleet, faults, heard, isolate, now, switch_off, verdict

PROMISED_S = 10

fleet = Fleet(isolate(), "ab", etcd=True)
heard(fleet, "ab")
leader, member = faults.insist(lambda: faults.leader(fleet)), faults.insist(lambda: faults.etcd_leader(fleet))
switch_off(leader)
began = now()
switch_off(fleet.hosts["b"])
if not CONTROL:
    time.sleep(0 if "together" in sys.argv else 2)
    switch_off(member)
# The command's own wait for a dead controller is no part of a takeover.
fleet.controllers.remove(leader)
heard(fleet, "a")
took = now() - began
verdict(took > PROMISED_S, f"the takeover took {took:.1f} s")
