#!/usr/bin/env python3
"""Every host loses its power, and three controllers live on. After five minutes the VM must be `unknown`. It takes 6 minutes, since that time is no setting.
`control`: one empty host keeps its power, so the lead does not go round."""
import sys

sys.dont_write_bytecode = True
from common import *

fleet = Fleet(isolate(), "ab", 64, etcd=True)
vm = boot(fleet, "a", 8)
[switch_off(fleet.hosts[name]) for name in ("a" if CONTROL else "ab")]
time.sleep(335)
row = until(lambda: fleet.decant("vm", "list").answer, 40, "answer")[0]
verdict(row["state"] != "unknown", f"over 335 s after its host lost power, the VM is {row['state']}: {row['reason']}")
