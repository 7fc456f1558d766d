#!/usr/bin/env python3
"""A leader that is cut off from all agents must give up the lead in 10 s."""
import sys

sys.dont_write_bytecode = True
from common import Fleet, faults, heard, isolate, now, until, verdict

PROMISED_S, SLACK_S = 10, 1

fleet = Fleet(isolate(), "ab", etcd=True)
heard(fleet, "ab")
leader = faults.insist(lambda: faults.leader(fleet))
fleet.rules("cut", faults.apart([leader], fleet.hosts.values()))
began = now()
until(lambda: "leaving the lead" in (fleet.records / f"{leader.name}.log").read_text(), 60, "resignation")
took = now() - began
verdict(took > PROMISED_S + SLACK_S, f"the leader resigned after {took:.1f} s")
