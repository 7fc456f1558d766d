#!/usr/bin/env -S python3 -B
"""escorted.py CASE: less usual moves that the proxy leaves to libvirt.

`itself` sends a domain that was started paused to its own host. `paused` cancels a move of that domain, and then moves it.
`postcopy` uses libvirt's own. `direct` does too, for a caller that is not peer to peer, and kills the proxy meanwhile.
`unanswered` is `direct` with a proxy that dies before it has passed on Perform's reply, and a definition that was edited. In `early` it dies in precopy.
In `libvirtd` it is a's libvirtd that dies before that reply, and in `libvirtd-early` in precopy.
Only a proxy of the last release lets such a call enter postcopy, so the cases that do need `released=proxy`."""
from rig import *

def migrate(host, words):
    said = []
    threading.Thread(target=lambda: said.append(host.virsh(f"migrate --live {words} || echo FAILED", proxied=True, check=False)), daemon=True).start()
    return said

def test():
    a, b = Host("a", proxy=CASE != "libvirtd"), Host("b")
    if CASE == "libvirtd":
        a.relay(lambda message, send, _: (message.procedure, message.kind) == (PERFORM, REPLY) or send())
        a.start("proxy")
    def kill():
        a.kill(part := "libvirtd" if CASE.startswith("libvirtd") else "proxy")
        part == "libvirtd" and a.start(part)
    if CASE in ("itself", "paused"):
        a.define(mib=2048)
        a.virsh("start --paused web")
    if CASE == "itself":
        said = a.virsh(f"migrate --live --p2p {PASSED_ON} --persistent --undefinesource web qemu+tcp://a/system", proxied=True, check=False)
        say(said or "success", "| on a:", a.state())
        return [] if said and not a.virsh("resume web", check=False) else ["the only copy is gone, or cannot run"]
    if CASE == "paused":
        a.slow(1)
        said = migrate(a, f"--p2p {PASSED_ON} web qemu+tcp://b/system")
        wait(lambda: '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
        a.virsh("domjobabort web", proxied=True)
        a.slow(None)
        say(wait(lambda: said, 60, "the answer")[0], "| on a:", a.state())
        if "kept paused" in said[0]:
            return ["a guest that was never sent is held"]
        a.virsh(f"migrate --live --p2p {PASSED_ON} web qemu+tcp://b/system", proxied=True)
        return [] if b.state() == "paused (user)" and not b.virsh("resume web", check=False) else ["it has not arrived paused"]
    a.allow_postcopy(), b.allow_postcopy()
    a.boot_guest(mib=64, disk_more="<shareable/>")
    CASE == "unanswered" and a.virsh("desc web --config --title 'edited & kept'")
    a.slow(20)
    said = migrate(a, f"{('--p2p ' + PASSED_ON) * (CASE == 'postcopy')} --postcopy --persistent --undefinesource web qemu+tcp://b/system")
    wait(lambda: said or '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
    assert not said, said
    if CASE.endswith("early"):
        kill()
        say(wait(lambda: said, 60, "the answer")[0])
        has_stayed = "FAILED" in said[0] and wait(lambda: a.state().startswith("running") and not b.qemu(), 30)
        return [] if has_stayed and not Mailbox(a).wrong_pages() else ["the guest has not stayed, or its caller is not told so"]
    CASE == "unanswered" and a.signal("proxy", signal.SIGSTOP)
    a.virsh("migrate-postcopy web", proxied=CASE != "unanswered")
    wait(lambda: "(post-copy)" in a.state(), 60, "postcopy")
    if CASE == "direct":
        wait(lambda: b.state().startswith("running"), 60, "Finish")
    CASE == "postcopy" or kill()
    a.slow(None)
    wait(lambda: said, 60, "the answer")
    if "FAILED" in said[0] and wait(lambda: not b.qemu(), 10):
        return ["the caller has ended the guest on b"]
    has_moved = wait(lambda: b.state() == "running (migrated)" and a.state() == "undefined", 30)
    say(said[0] or "success", "| on a:", a.state(), "| on b:", b.state())
    if not has_moved or Mailbox(b).wrong_pages():
        return ["b does not have the only copy, whole"]
    if CASE == "unanswered" and "edited &amp; kept" not in b.virsh("dumpxml --inactive web"):
        return ["the definition's edit is lost"]
    return ["the guest has moved, and its caller hears of a failure"] * ("FAILED" in said[0])

CASE = sys.argv[1]
main(test)
