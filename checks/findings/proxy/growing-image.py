#!/usr/bin/env -S python3 -B
"""A qcow2 image on FUSE grows once b has cached its size, in a move that the proxy leaves to libvirt. No fault.

With `stream`, QEMU's stream makes it. With `stopped`, b's agent gets SIGTERM in precopy, and stays away. It must first resume the guest, which arrives paused.
With `unseen` it gets that after the proof, while a hook holds Prepare back, so that it has not seen the domain."""
from rig import *

def test():
    is_unseen = sys.argv[1:] == ["unseen"]
    if is_unseen:
        os.makedirs(hooks := f"{W}/b/etc/libvirt/hooks")
        open(f"{hooks}/qemu", "w").write(f'#!/bin/sh\n[ $2 != migrate ] || {{ touch {W}/held; while [ -e {W}/held ]; do sleep 0.1; done; }}\n')
        os.chmod(f"{hooks}/qemu", 0o755)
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
    nova = Nova(a.connect().domain(), "b", NOVA | UNSAFE, bandwidth=1, **{} if WAY == "stream" else PASSING_ON)
    if is_unseen:
        wait(lambda: os.path.exists(f"{W}/held"), 90, "Prepare")
        b.signal("agent", signal.SIGTERM)
        has_stopped = wait(lambda: b.daemons["agent"].poll() is not None, 90)
        os.remove(f"{W}/held")
    nova.await_precopy()
    # QEMU has read the image, after which the next `stat` asks the server once more.
    b.sh(f"stat {W}/shared/fuse/disk")
    io(a, "write -P 0x4e 0 1M")
    if sys.argv[1:] == ["stopped"]:
        wait(lambda: b.report()["vms"], 60, "b's agent to find the domain")
        b.signal("agent", signal.SIGTERM)
        wait(lambda: b.daemons["agent"].poll() is not None, 3)
    nova.domain.MigrateSetMaxSpeed(C.c_ulong(1000), 0)
    if is_unseen and has_stopped:
        wait(lambda: not a.qemu(), 90, "the guest to leave")
        if not (state := b.state()).startswith("running"):
            return [f"the guest has left a, and on b, which has no agent, it is {state}"]
    wait(lambda: nova.said, 90, "the end")
    assert nova.said == "success" and a.has_served_by("stream" if WAY == "stream" else "libvirt"), nova.said
    if not b.state().startswith("running"):
        return [f"on b it is {b.state()}"]
    io(b, "read -v 1048560 16")
    return ["the guest reads zeros where it has written"] * ("NNNN" not in open(f"{b.dir}/var/log/libvirt/qemu/web.log", errors="replace").read())

main(test)
