#!/usr/bin/env -S python3 -B
"""The destination's switch takes a tap down just after libvirt has raised it, as Open vSwitch in user space can. The guest must arrive with it up."""
from rig import *

def test():
    a, b = Host("a", mbit=100), Host("b")
    card = "<interface type='ethernet'><target dev='tap0'/><model type='virtio'/><driver name='qemu'/></interface>"
    a.boot_guest(mib=32, disk_more=f"</disk>{card}<disk type='file' device='cdrom'><target dev='sda' bus='sata'/>")
    is_up = lambda tap: int(b.sh(f"cat /sys/class/net/{tap}/flags"), 16) & 1
    nova = Nova(a.connect().domain(), "b", bandwidth=1)
    nova.await_precopy()
    assert is_up("tap0"), a.log("proxy")
    b.sh("ip link set tap0 down")
    nova.domain.MigrateSetMaxSpeed(C.c_ulong(1000), 0)
    wait(lambda: nova.said, 90, "the end")
    assert nova.said == "success", nova.said
    return ["the guest's tap is down"] * (not is_up("tap0"))

main(test)
