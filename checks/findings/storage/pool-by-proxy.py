#!/usr/bin/env -S python3 -B
"""pool-by-proxy.py [made|control]: `virsh migrate --copy-storage-all` through the proxy, of a disk that is a volume of a directory pool.
With `made` the destination already has a blank volume. With `control` libvirtd gets the call itself."""

import sys

import network_disks as lab
from network_disks import main, say


def test() -> list[str]:
    a, b = lab.set_up(by_proxy=True)
    for host in a, b:
        host.virsh(f"pool-create-as default dir --target {lab.LOCAL}")
        if host is a or "made" in sys.argv:
            host.virsh("vol-create-as default web 24M --format qcow2")
    lab.boot(a, lab.disk("volume", "type='qcow2'", "<source pool='default' volume='web'/>"))
    call = "migrate --live --p2p --persistent --undefinesource --copy-storage-all web qemu+tcp://b/system"
    say(said := a.virsh(call, proxied="control" not in sys.argv, check=False))
    return [f"the proxy fails a call that libvirt serves: {' '.join(said.split())}"] * (not b.state().startswith("running"))


main(test)
