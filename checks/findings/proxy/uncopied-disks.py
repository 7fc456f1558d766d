#!/usr/bin/env -S python3 -B
"""A call must be refused while the destination has another file for an image that is not copied, or cannot say,
and must succeed once it has the same. A base image that differs is copied with its disk. It takes a way."""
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

    a.boot_guest("plain", mib=32, more=BY_STREAM * (WAY == "stream"))
    b.sh(f"cp -a {W}/shared {W}/copy && mount -n --bind {W}/copy {W}/shared")
    expect("plain", "--p2p", "is not the file")
    if wrong:
        return wrong
    b.sh(f"umount -n {W}/shared")
    expect("plain", "--p2p", None)

    for host in a, b:
        host.sh(f"mkdir -m 777 /var/own && cd /var/own && echo {host.name} >base && truncate -s 16M base"
                " && qemu-img create -qf qcow2 -b /var/own/base -F raw top && chmod 666 *")
    a.define("block", mib=32, more=BY_STREAM * (WAY == "stream"))
    a.sh(f"sed -i \"s,type='raw',type='qcow2',; s,{W}/shared/block.raw,/var/own/top,\" {W}/shared/block.xml")
    a.virsh(f"create {W}/shared/block.xml")
    a.sh(f"qemu-img convert -U /var/own/top {W}/shared/seen")
    wrong or expect("block", "--p2p --copy-storage-inc", None)
    b.sh("qemu-img convert -U /var/own/top /var/own/seen")
    wrong += ["it reads b's base"] * bool(b.sh(f"cmp -n 512 /var/own/seen {W}/shared/seen", check=False))
    assert wrong or a.has_served_by(WAY)

    a.define("marked", mib=32, more=BY_STREAM)
    a.sh(f"cd {W}/shared && qemu-img create -qf qcow2 marked.raw 16M && sed -i \"s,type='raw',type='qcow2',\" marked.xml")
    a.virsh(f"define {W}/shared/marked.xml"), a.virsh("start marked"), a.virsh("checkpoint-create-as marked monday")
    b.kill("agent")
    expect("marked", "--p2p", "needs a running agent")
    b.start("agent")
    wrong or expect("marked", "--p2p --persistent", None)
    wrong += ["its checkpoint is lost"] * ("monday" not in b.virsh("checkpoint-list marked", check=False))
    return wrong + ["a grant is left"] * ("grant" in b.virsh("list --all"))

main(test)
