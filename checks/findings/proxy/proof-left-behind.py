#!/usr/bin/env -S python3 -B
"""proof-left-behind.py CASE: the destination's agent restarts in a call that is passed on. Its proof must not judge a later move, after the disk has been replaced.

  moved     the first call completes. The later call has no `--p2p`, so no agent hears of it before Prepare
  aborted   the first call is aborted, and QEMU's stream serves the later one"""

import os
import sys
from glob import glob

from rig import BY_STREAM, NOVA, PASSING_ON, Host, Nova, W, main, sh, wait

QEMU = "http://libvirt.org/schemas/domain/qemu/1.0"


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64, hot_mib=32, writes_a_second=2000, more=BY_STREAM)
    nova = Nova(a.connect().domain(), "b", NOVA, bandwidth=1, **PASSING_ON)
    nova.await_precopy()
    b.kill("agent")
    b.start("agent")
    proof = glob(f"{b.dir}/run/libvirt/decant-proven-*.*")
    assert proof, "the waiting QEMU has lost its proof"
    # As a domain has after any call that was passed on.
    library = f"<commandline xmlns='{QEMU}'><env name='LD_PRELOAD' value='{os.readlink(f'{proof[0]}/library')}'/></commandline>"
    has_moved = "moved" in sys.argv
    if has_moved:
        nova.downtime_ms = 2_000_000
    else:
        a.virsh("domjobabort web")
    assert (wait(lambda: nova.said, 120, "the answer") == "success") == has_moved, nova
    if has_moved:
        wait(lambda: any(it["state"] == "running" for it in b.report()["vms"]), 60, "b's agent to see the guest run")
        wait(lambda: not glob(f"{b.dir}/run/libvirt/decant-proven-*"), 30)
    wait(lambda: not os.listdir(f"{a.dir}/var/lib/libvirt/decant-escorted"), 60, "the passage's end")
    (b if has_moved else a).virsh("destroy web")
    b.virsh("undefine web", check=False)
    wait(lambda: not any(it["state"] != "failed" for host in (a, b) for it in host.report()["vms"]), 60, "the agents to see the guest end")
    sh(f"cd {W}/shared; cp -a web.raw new; mv new web.raw")
    a.boot_guest(mib=64, more=BY_STREAM + library)
    refusal = a.virsh(f"migrate --live {'' if has_moved else '--p2p'} web qemu+tcp://b/system", proxied=True, check=False)
    return [f"the later move fails: {refusal}"] * bool(refusal)


main(test)
