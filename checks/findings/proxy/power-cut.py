#!/usr/bin/env -S python3 -B
"""The source loses power when the destination has every page, before its Confirm. It must not keep a definition that can be started.

It takes a way. With `kept`, the caller has asked to keep the definition. With `copied`, it has a local disk copied.
With `destination`, that host loses power just after Finish, and the source's copy is resumed."""
from rig import *

NON_SHARED_DISK = 1 << 6

def drop_from(*last):
    """Drops the message of that procedure and kind, and all that follow it on its connection."""
    def on_message(message, send, _):
        is_cancel = message.procedure == CONFIRM and message[-1]
        if (message.procedure, message.kind) == last and not is_cancel:
            reached.append(True)
            threading.Event().wait()
        send()
    return on_message

def test():
    is_kept = "kept" in sys.argv
    a, b = Host("a", agent=False), Host("b")
    config = open(f"{a.dir}/agent.toml").read()
    a.relay(drop_from(CONFIRM, CALL))
    a.start("agent")
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    a.virsh("autostart web")
    flags, copies = NOVA & ~(UNDEFINE * is_kept), {}
    if "copied" in sys.argv:
        for host in a, b:
            host.sh("truncate -s 16M /var/local.raw")
        a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
        flags, copies = flags | NON_SHARED_DISK, {"migrate_disks": "vdb"}
    nova = Nova(a.connect().domain(), "b", flags, migrate_uri="tcp://b", **copies)
    wait(lambda: reached or nova.said, 60, "the last step")
    assert reached, nova
    wait(lambda: b.state().startswith("running"), 30, "the guest to run on b")
    a.power_off()
    open(f"{a.dir}/agent.toml", "w").write(config)
    a.boot()
    if is_kept:
        wait(lambda: '"id":null' in a.sh("grep -h { /var/lib/libvirt/decant/ledger/*-* | tail -n 1"), 30, "the agent to ask")
        a.virsh("start web", check=False)
        return [] if a.state().startswith("shut off") else [f"on a it is {a.state()}"]
    return [] if wait(lambda: a.state() == "undefined", 30) else [f"the source keeps its definition: {a.state()}"]

def test_destination():
    a, b = Host("a"), Host("b", agent=False)
    config = open(f"{b.dir}/agent.toml").read()
    b.relay(drop_from(FINISH, REPLY))
    b.start("agent")
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    nova = Nova(a.connect().domain(), "b")
    wait(lambda: reached or nova.said, 60, "Finish")
    assert reached, nova
    wrong = ["b has defined a domain that has not run there"] * os.path.exists(f"{b.dir}/etc/libvirt/qemu/web.xml")
    b.power_off()
    open(f"{b.dir}/agent.toml", "w").write(config)
    b.boot()
    wait(lambda: nova.said, 2 * PATIENCE, "the call to fail")
    wrong += ["a has lost the only definition"] * ("web" not in a.virsh("list --all --persistent --name"))
    a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml")
    wrong += ["the guest does not run again"] * (not a.state().startswith("running") or Mailbox(a).wrong_pages() > 0)
    return wrong + ["the destination keeps its definition"] * (not wait(lambda: b.state() == "undefined", 30))

reached = []
main(test_destination if "destination" in sys.argv else test)
