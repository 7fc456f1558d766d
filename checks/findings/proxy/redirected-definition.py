#!/usr/bin/env -S python3 -B
"""The destination mounts the disk at another path, which `virsh migrate --xml` gives, and has another file at the old one.
The definition that arrives must not name that file. It takes a way.
With `control`, `--persistent-xml` gives the new path too."""
from rig import *
import sys

def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    old, new = f"{W}/shared/web.raw", f"{W}/shared/there/web.raw"
    sh(f"echo own | dd of={old} conv=notrunc; mkdir -m 777 {W}/b/own {W}/b/own/there; cp {W}/shared/metal.elf {W}/b/own")
    sh(f"cd {W}/b/own; echo other >web.raw; truncate -s 16M web.raw; chmod 666 web.raw")
    b.sh(f"mount -n --bind {W}/shared {W}/b/own/there && mount -n --rbind {W}/b/own {W}/shared")
    open(f"{W}/there.xml", "w").write(a.virsh("dumpxml --migratable web").replace(old, new))
    xml = f"--xml {W}/there.xml" + f" --persistent-xml {W}/there.xml" * ("control" in sys.argv)
    say(answer := a.virsh(f"migrate --live --p2p --persistent --undefinesource {xml} web qemu+tcp://b/system", proxied=True, check=False))
    if a.state().startswith("running"):
        assert "definition" in answer, "it stayed for another reason"
        return ["it does not move with a definition of the caller's either"] if "control" in sys.argv else []
    b.virsh("destroy web"), b.virsh("start web")
    say(disk := b.virsh("domblklist web").split()[1])
    data = b.sh(f"head -n 1 {disk}")
    return [] if data == "own" else [f"the move completed, and at its next start the guest's disk holds: {data}"]

main(test)
