#!/usr/bin/env -S python3 -B
"""Moves that the proxy leaves to libvirt, in each of its callers' manners. Each must be refused while the destination has
other contents in an image that libvirt does not copy, or cannot say, and must succeed once it has the same.
That is with `libvirt`. With `stream` or `engine`, that carrier makes those that are peer to peer."""
from rig import *

def test():
    a, b, wrong = Host("a"), Host("b"), []
    def expect(vm, manner, refusal):
        said = a.virsh(f"migrate --live {manner} {vm} qemu+tcp://b/system", proxied=True, check=False)
        say(f"{vm} {manner}: {said or 'success'}")
        if refusal and not (refusal in said and a.state(vm).startswith("running")):
            wrong.append(f"{vm} {manner} was not refused with `{refusal}`")
        if not refusal and (said or not b.state(vm).startswith("running")):
            wrong.append(f"{vm} {manner} did not move")

    a.boot_guest("plain", mib=32)
    b.sh(f"cp -a {W}/shared {W}/copy && mount -n --bind {W}/copy {W}/shared")
    expect("plain", "", "is not the file")
    if wrong:
        return wrong
    b.sh(f"umount -n {W}/shared")
    expect("plain", "", None)

    for host in a, b:
        host.sh(f"mkdir -m 777 /var/own && cd /var/own && echo {host.name} >base && truncate -s 16M base"
                " && qemu-img create -qf qcow2 -b /var/own/base -F raw top && chmod 666 *")
    a.define("block", mib=32, more=BY_STREAM * (WAY == "stream"))
    a.sh(f"sed -i \"s,type='raw',type='qcow2',; s,{W}/shared/block.raw,/var/own/top,\" {W}/shared/block.xml")
    a.virsh(f"create {W}/shared/block.xml")
    a.sh(f"qemu-img convert -U /var/own/top {W}/shared/seen")
    # A carrier of decant's copies the whole disk instead.
    if WAY == "libvirt":
        expect("block", f"--p2p --copy-storage-inc {WAY_OPTION}", "has other contents")
        b.sh(f"cp {a.dir}/var/own/base /var/own")
    wrong or expect("block", f"--p2p --copy-storage-inc {WAY_OPTION}", None)
    b.sh("qemu-img convert -U /var/own/top /var/own/seen")
    wrong += ["it reads b's base"] * bool(b.sh(f"cmp -n 512 /var/own/seen {W}/shared/seen", check=False))
    assert wrong or a.has_served_by(WAY)

    a.define("marked", mib=32, more=BY_STREAM)
    a.sh(f"cd {W}/shared && qemu-img create -qf qcow2 marked.raw 16M && sed -i \"s,type='raw',type='qcow2',\" marked.xml")
    a.virsh(f"define {W}/shared/marked.xml"), a.virsh("start marked"), a.virsh("checkpoint-create-as marked monday")
    b.kill("agent")
    expect("marked", "--p2p", "needs a running agent")
    b.start("agent")
    wrong or expect("marked", f"--p2p --persistent {WAY_OPTION}", None)
    wrong += ["its checkpoint is lost"] * ("monday" not in b.virsh("checkpoint-list marked", check=False))
    return wrong + ["a grant is left"] * ("grant" in b.virsh("list --all"))

main(test)
