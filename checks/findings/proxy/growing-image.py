#!/usr/bin/env -S python3 -B
"""A qcow2 image on FUSE grows once b has cached its size, in a move by QEMU's stream. No fault."""
from rig import *

def test():
    a, b = Host("a", mbit=100), Host("b")
    sh(f"mkdir {W}/server {W}/shared/fuse")
    a.sh(f"qemu-img create -qf qcow2 {W}/server/disk 16M")
    for host in a, b:
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0,allow_other"
        subprocess.run(host.enter() + ["mount", "-nit", "fuse", "-o", options, "server", f"{W}/shared/fuse"], pass_fds=[fuse], check=True)
        subprocess.Popen([sys.executable, "-B", f"{os.path.dirname(__file__)}/../libvirt/lib/client.py", str(fuse), f"{W}/server"], pass_fds=[fuse])
    a.boot_guest(mib=64, more=BY_STREAM, disk_more=f"</disk><disk type='file'><driver type='qcow2' cache='none'/><source file='{W}/shared/fuse/disk'/><target dev='vdb' bus='virtio'/>")
    io = lambda host, words: host.virsh(f"""qemu-monitor-command --hmp web 'qemu-io -d /machine/peripheral/virtio-disk1/virtio-backend "{words}"'""")
    nova = Nova(a.connect().domain(), "b", NOVA | UNSAFE, bandwidth=1)
    nova.await_precopy()
    # QEMU has read the image, after which the next `stat` asks the server once more.
    b.sh(f"stat {W}/shared/fuse/disk")
    io(a, "write -P 0x4e 0 1M")
    nova.domain.MigrateSetMaxSpeed(C.c_ulong(1000), 0)
    wait(lambda: nova.said, 90, "the end")
    assert nova.said == "success" and a.has_served_by("stream"), nova.said
    if not b.state().startswith("running"):
        return [f"on b it is {b.state()}"]
    io(b, "read -v 1048560 16")
    return ["the guest reads zeros where it has written"] * ("NNNN" not in open(f"{b.dir}/var/log/libvirt/qemu/web.log", errors="replace").read())

main(test)
