#!/usr/bin/env -S python3 -B
"""Nova's block migration makes a blank file for a server's config drive, and leaves that read-only disk out of the copy.
The server should move, with the drive's contents."""

from rig import Host, main, say


def test():
    a, b = Host("a"), Host("b")
    a.sh("truncate -s 16M /var/disk; head -c 1M /dev/urandom >/var/disk.config"), b.sh("truncate -s 16M /var/disk; truncate -s 1M /var/disk.config")
    a.define(mib=32)
    a.virsh("attach-disk web /var/disk vdb --config --subdriver raw"), a.virsh("attach-disk web /var/disk.config vdc --config --subdriver raw --mode readonly")
    a.virsh("start web")
    said = a.virsh("migrate --live --p2p --copy-storage-all --migrate-disks vdb web qemu+tcp://b/system", proxied=True, check=False)
    say(said)
    if said:
        assert "has other contents" in said, said
        return ["a server with a config drive cannot move"]
    return ["its config drive is blank"] * (a.sh("sha256sum </var/disk.config") != b.sh("sha256sum </var/disk.config"))


main(test)
