#!/usr/bin/env -S python3 -B
"""In a call that is passed on, the source's definition goes by the time that the call returns, but only if the destination has one.
An undefine just after Finish stands for a power cut before that is on the disk."""

from rig import FINISH, PASSED_ON, RELAY, REPLY, Host, main, wait


def test():
    a, b, lost = Host("a"), Host("b"), []

    def on_message(message, send, _):
        if (message.procedure, message.kind) == (FINISH, REPLY) and lost:
            b.virsh(f"undefine {lost.pop()}")
        send()

    b.relay_peers(on_message)
    for manner, names in (f"--p2p {PASSED_ON}", ("web", "db")), ("", ("dns", "mail")):
        for vm, is_lost in zip(names, (False, True), strict=True):
            a.define(vm, mib=32), a.virsh(f"start {vm}")
            lost += [vm] * is_lost
            a.virsh(f"migrate --live --persistent --undefinesource {manner} --migrateuri tcp://b {vm} qemu+tcp://{RELAY}/system", proxied=True)
            assert not is_lost or wait(lambda: not a.sh("ls /var/lib/libvirt/decant-escorted"), 60), "the passage does not end"
            if (a.state(vm) == "undefined") == is_lost:
                return [f"`{manner}`: " + ("no host has the definition" if is_lost else "the source keeps its definition")]
    # libvirt writes the definition again as it copies a disk.
    for host in a, b:
        host.sh("truncate -s 16M /var/local.raw")
    a.define("log", mib=32), a.virsh("'attach-disk log /var/local.raw vdb --subdriver raw --config; start log'")
    copying = f"--p2p {PASSED_ON} --copy-storage-all --migrate-disks vdb"
    a.virsh(f"migrate --live --persistent --undefinesource {copying} log qemu+tcp://b/system", proxied=True)
    return ["the source keeps the definition of a domain whose disk was copied"] * (a.state("log") != "undefined")


main(test)
