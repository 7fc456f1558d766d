#!/usr/bin/env -S python3 -B
"""Nova's block migration makes a blank file for a server's config drive, and leaves that read-only disk out of the copy.
The server should move, with the drive's contents, but not onto a file that holds other data.
With `volume` no disk is copied, as for a server that boots from one, and it has two such drives.
`listed` puts those in `local_directories`, so that the engine moves it."""

import sys

from rig import WAY_DISK, Host, main, say, wait


def test():
    a, b = Host("a"), Host("b")
    a.sh("truncate -s 16M /var/disk; head -c 1M /dev/urandom >/var/disk.config"), b.sh("truncate -s 16M /var/disk; truncate -s 1M /var/disk.config")
    a.define(mib=32, disk_more=WAY_DISK)
    a.virsh("attach-disk web /var/disk vdb --config --subdriver raw"), a.virsh("attach-disk web /var/disk.config vdc --config --subdriver raw --mode readonly")
    a.virsh("start web")
    order = "migrate --live --p2p --copy-storage-all --migrate-disks vdb web qemu+tcp://b/system"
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
    a, b = (Host(name, agent=False, proxy=False) for name in "ab")
    for host in a, b:
        host.sh("mkdir /var/nova")
        if "listed" in sys.argv:
            with open(f"{host.dir}/agent.toml", "a") as config:
                config.write("local_directories = ['/var/nova']\n")
        host.start("agent"), host.start("proxy")
    a.define(mib=32, disk_more=WAY_DISK)
    for drive in "vdb", "vdc":
        a.sh(f"head -c 1M /dev/urandom >/var/nova/{drive}"), b.sh(f"truncate -s 1M /var/nova/{drive}")
        a.virsh(f"attach-disk web /var/nova/{drive} {drive} --config --subdriver raw --mode readonly")
    a.virsh("start web")
    wait(lambda: any(it["state"] == "running" for it in a.report()["vms"]), 30, "the agent")
    if said := a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False):
        return [f"a server with config drives cannot move: {said}"]
    return ["a config drive is blank"] * (a.sh("sha256sum /var/nova/*") != b.sh("sha256sum /var/nova/*"))


main(test_volume if "volume" in sys.argv else test)
