#!/usr/bin/env -S python3 -B
"""left-behind.py CASE: what a move through the proxy leaves on its hosts.

`refused`: a caller that is not peer to peer, and stays connected, is refused. The domain's job must end.
`restarted`: the domain is destroyed and started in libvirt's precopy. It must keep its autostart.
`onward`: a's proxy dies, and its agent stands still while the guest goes to b, and on to c. a must not get autostart back.
`copied`: a caller that is not peer to peer has the disk copied, and its proxy dies as postcopy begins. b's NBD server must stop. It needs `released=proxy`.
`ended`: the domain is destroyed in precopy while a's agent is down. It must get its autostart back. In `unvouched` b's agent is restarted too.
In `vouched` a's proxy is down as well, so that b's word decides. In `recorded` that word must outlast a restart of b's agent.
In `unattended` both agents are down. In `doubted` a's proxy is too, so that autostart must wait until the domain is started again. In `unwitnessed` nobody starts it.
In `disowned` it is booted on c, and its autostart is turned off on a, before that agent is back."""
from rig import *

def migrate(host, words):
    said = []
    threading.Thread(target=lambda: said.append(host.virsh(f"migrate --live {words} || echo FAILED", proxied=True, check=False)), daemon=True).start()
    wait(lambda: said or '"active"' in host.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
    assert not said, said
    return said

def test():
    a, b = Host("a"), Host("b")
    CASE in ("onward", "disowned") and (c := Host("c"))
    a.allow_postcopy(), b.allow_postcopy()
    a.boot_guest(mib=64)
    a.virsh("autostart web")
    if CASE == "refused":
        library = C.CDLL("libvirt.so.0")
        library.virDomainMigrate3.restype = library.virDomainMigrate.restype = C.c_void_p
        domain, peer = a.connect().domain(), b.connect(proxied=False)
        calls = (lambda: library.virDomainMigrate3(domain.handle, peer.handle, None, 0, LIVE),
                 lambda: library.virDomainMigrate(domain.handle, peer.handle, C.c_ulong(LIVE), None, None, C.c_ulong(0)))
        b.kill("agent")
        for call in calls:
            assert not call() and "needs a running agent" in str(error := LibvirtError()), "it was not refused"
            say(error)
            if domain.job()[0] != "NONE":
                return ["the refused move keeps the domain's job"]
        b.start("agent")
        return [] if calls[0]() and not Mailbox(b).wrong_pages() else ["the next move fails"]
    a.slow(20)
    if CASE in ("restarted", "onward"):
        migrate(a, "--p2p --listen-address 0.0.0.0 web qemu+tcp://b/system")
        a.signal("agent", signal.SIGSTOP)
        a.virsh("destroy web") if CASE == "restarted" else a.kill("proxy")
        a.slow(None)
        if CASE == "restarted":
            wait(lambda: not b.qemu(), 60, "b's copy to end")
            # Only the frozen agent could tell that the guest runs nowhere else.
            a.sh("rmdir /var/lib/libvirt/qemu/save/web.save")
            a.virsh("start web")
        else:
            wait(lambda: a.state() == "shut off (migrated)", 60, "the guest to leave")
            b.virsh("migrate --live --p2p web qemu+tcp://c/system")
        a.signal("agent", signal.SIGCONT)
        wait(lambda: not os.listdir(f"{a.dir}/var/lib/libvirt/decant-escorted"), 60, "the passage's end")
        has_autostart = os.path.islink(f"{a.dir}/etc/libvirt/qemu/autostart/web.xml")
        if CASE == "restarted":
            return ["the domain has lost its autostart"] * (not has_autostart)
        return ["a's next boot would start a second copy"] * has_autostart
    if CASE in ("ended", "unvouched", "vouched", "recorded", "doubted", "unattended", "unwitnessed", "disowned"):
        migrate(a, "--p2p --listen-address 0.0.0.0 web qemu+tcp://b/system")
        a.kill("agent")
        CASE in ("doubted", "unattended", "unwitnessed") and b.kill("agent")
        CASE in ("vouched", "recorded", "doubted", "unwitnessed") and a.kill("proxy")
        a.virsh("destroy web")
        a.slow(None)
        wait(lambda: b.state() == "undefined", 60, "b's copy to end")
        CASE == "recorded" and wait(lambda: os.path.exists(f"{b.dir}/var/lib/libvirt/decant-unused-arrivals"), 60, "b's record")
        CASE in ("unvouched", "recorded") and (b.kill("agent"), b.start("agent"))
        CASE in ("doubted", "unattended", "unwitnessed") and b.start("agent")
        if CASE == "disowned":
            a.sh(f"virsh dumpxml web >{W}/web.xml"), a.virsh("autostart --disable web"), c.virsh(f"create {W}/web.xml")
        a.start("agent")
        if CASE in ("unattended", "unwitnessed", "disowned"):
            has_autostart = lambda: os.path.islink(f"{a.dir}/etc/libvirt/qemu/autostart/web.xml")
            wait(lambda: has_autostart() or "its autostart is off" in a.log("agent"), 60, "the agent's decision")
            if CASE == "disowned":
                return ["a's next boot would start a second copy"] * has_autostart()
            return ["it never left, and has lost its autostart"] * (not has_autostart())
        if CASE == "doubted":
            wait(lambda: "its autostart is off" in a.log("agent"), 60, "the warning")
            if os.path.islink(f"{a.dir}/etc/libvirt/qemu/autostart/web.xml"):
                return ["a's next boot could start a second copy"]
            a.virsh("start web")
        wait(lambda: not os.listdir(f"{a.dir}/var/lib/libvirt/decant-escorted"), 60, "the passage's end")
        return ["the domain has lost its autostart"] * (not os.path.islink(f"{a.dir}/etc/libvirt/qemu/autostart/web.xml"))
    if CASE == "copied":
        b.sh(f"cp -a {W}/shared {W}/copy && mount -n --bind {W}/copy {W}/shared")
        said = migrate(a, "--postcopy --copy-storage-all web qemu+tcp://b/system")
        assert "mirror" in a.virsh("qemu-monitor-command web query-block-jobs"), "no disk is copied"
        a.signal("proxy", signal.SIGSTOP)
        a.virsh("migrate-postcopy web")
        wait(lambda: "(post-copy)" in a.state(), 60, "postcopy")
        a.kill("proxy")
        a.slow(None)
        wait(lambda: said, 60, "the answer")
        wait(lambda: b.state() == "running (migrated)", 30)
        say("on a:", a.state(), "| on b:", b.state())
        if b.state() != "running (migrated)":
            return ["the guest is lost"]
        return ["b still offers the guest's disk to the network"] * ("node-name" in b.virsh("qemu-monitor-command web query-block-exports"))

CASE = sys.argv[1]
main(test)
