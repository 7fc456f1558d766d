#!/usr/bin/env -S python3 -B
"""queued-call.py CASE: a daemon dies before libvirt has begun a migration that the proxy has left to it.

In `proxy` Perform waits behind a backup, and in `agent` it is held up on its way. The bar must stay.
In `lost` it dies with the proxy, and the bar must go. Until then no other move may begin.
Nor may one in `renamed`, where the domain has been passed on under another name."""
from rig import *

def test():
    a, b, calls, said = Host("a", proxy=False), Host("b"), [], []
    a.relay(lambda message, send, _: calls.append(send) if (message.procedure, message.kind) == (PERFORM, CALL) else send())
    a.start("proxy")
    a.boot_guest("old" if CASE == "renamed" else "web", mib=32)
    if CASE == "renamed":
        threading.Thread(target=lambda: wait(lambda: calls, 60, "Perform").pop()(), daemon=True).start()
        assert "refused" in a.virsh("migrate --live --p2p --listen-address 127.0.0.1 old qemu+tcp://b/system", proxied=True, check=False)
        a.virsh("'destroy old; domrename old web; start web'")
        wait(lambda: any(it["spec"]["name"] == "web" and it["state"] == "running" for it in a.report()["vms"]), 60, "the agent to find web")
    a.virsh("autostart web")
    command = "migrate --live --p2p --listen-address 0.0.0.0 web qemu+tcp://b/system"
    threading.Thread(target=lambda: said.append(a.virsh(command, proxied=True, check=False)), daemon=True).start()
    pass_on = wait(lambda: calls, 60, "Perform")[0]
    guards = lambda: ["decant-bar" in a.virsh("""qemu-monitor-command web query-blockstats '{"query-nodes":true}'"""),
                      not os.path.islink(f"{a.dir}/etc/libvirt/qemu/autostart/web.xml")]
    assert all(guards())
    if CASE in ("lost", "renamed"):
        a.kill("proxy")
        a.start("proxy")
        if not a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False):
            return ["the engine has moved a domain that libvirt may yet move"]
        if CASE == "renamed":
            return []
        return [] if wait(lambda: said, 100) and said[0] and not any(guards()) else ["the domain is not back as it was"]
    if CASE == "proxy":
        open(f"{W}/shared/backup.xml", "w").write(f"<domainbackup mode='pull'><server transport='unix' socket='{W}/shared/nbd'/></domainbackup>")
        a.virsh(f"backup-begin web {W}/shared/backup.xml")
        pass_on()
    a.kill(CASE)
    CASE == "agent" and a.start("agent")
    time.sleep(3)  # The agent waits a second for the proxy's word.
    if CASE == "proxy" and "Backup" not in a.virsh("domjobinfo web", check=False):
        return ["the backup was aborted"]
    wrong = ["the bar is down, or autostart is back, and the migration may yet begin"] * (not all(guards()))
    if CASE == "proxy":
        return wrong
    pass_on()
    say(wait(lambda: said, 60, "the answer")[0] or "success", "| on a:", a.state(), "| on b:", b.state())
    return wrong + ["the move has not ended well"] * bool(said[0] or b.state() != "running (migrated)" or a.qemu())

CASE = sys.argv[1]
main(test)
