#!/usr/bin/env -S python3 -B
"""Nova's block migration makes a blank file for a server's config drive, and leaves that read-only disk out of the copy.
The server should move, with the drive's contents, but not onto a file that holds other data.
With `volume` no disk is copied, as for a server that boots from one, and it has two such drives."""

import sys

from rig import WAY_DISK, WAY_OPTION, Host, main, say


def test():
    a, b = Host("a"), Host("b")
    a.sh("truncate -s 16M /var/disk; head -c 1M /dev/urandom >/var/disk.config"), b.sh("truncate -s 16M /var/disk; truncate -s 1M /var/disk.config")
    a.define(mib=32, disk_more=WAY_DISK)
    a.virsh("attach-disk web /var/disk vdb --config --subdriver raw"), a.virsh("attach-disk web /var/disk.config vdc --config --subdriver raw --mode readonly")
    a.virsh("start web")
    order = f"migrate --live --p2p {WAY_OPTION} --copy-storage-all --migrate-disks vdb web qemu+tcp://b/system"
    b.sh("echo data | dd of=/var/disk.config bs=1k seek=1023 conv=notrunc")
    if "has other contents" not in a.virsh(order, proxied=True, check=False):
        return ["a file that held data has become its config drive"]
    b.sh("truncate -s 0 /var/disk.config; truncate -s 1M /var/disk.config")
    said = a.virsh(order, proxied=True, check=False)
    say(said)
    if said:
        assert "has other contents" in said, said
        return ["a server with a config drive cannot move"]
    return ["its config drive is blank"] * (a.sh("sha256sum </var/disk.config") != b.sh("sha256sum </var/disk.config"))


def test_volume():
    a, b = Host("a"), Host("b")
    a.define(mib=32, disk_more=WAY_DISK)
    for drive in "vdb", "vdc":
        a.sh(f"head -c 1M /dev/urandom >/var/{drive}"), b.sh(f"truncate -s 1M /var/{drive}")
        a.virsh(f"attach-disk web /var/{drive} {drive} --config --subdriver raw --mode readonly")
    a.virsh("start web")
    if said := a.virsh(f"migrate --live --p2p {WAY_OPTION} web qemu+tcp://b/system", proxied=True, check=False):
        return [f"a server with config drives cannot move: {said}"]
    return ["a config drive is blank"] * (a.sh("sha256sum /var/vd?") != b.sh("sha256sum /var/vd?"))


main(test_volume if "volume" in sys.argv else test)
