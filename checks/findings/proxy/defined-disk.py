#!/usr/bin/env -S python3 -B
"""Only the definition names a disk, and the destination has a copy at its path. That definition must not go there.

It takes a way. With `xml`, the caller passes an unchanged `--xml`."""
from rig import *
import sys

def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    sh(f"mkdir {W}/shared/data {W}/copy; truncate -s 1M {W}/shared/data/disk {W}/copy/disk")
    a.virsh(f"attach-disk web {W}/shared/data/disk vdb --subdriver raw --config")
    b.sh(f"mount -n --bind {W}/copy {W}/shared/data")
    open(f"{W}/there.xml", "w").write(a.virsh("dumpxml --migratable web"))
    xml = f"--xml {W}/there.xml" * ("xml" in sys.argv)
    migrate = lambda: a.virsh(f"migrate --live --p2p --persistent --undefinesource {xml} web qemu+tcp://b/system", proxied=True, check=False)
    say(answer := migrate())
    if not a.state().startswith("running"):
        return ["it has moved, and its next start would open another file"]
    assert "is not the file" in answer, "it stayed for another reason"
    b.sh(f"umount -nl {W}/shared/data")
    say(migrate())
    return [] if b.state().startswith("running") else ["it does not move with its own disk either"]

main(test)
