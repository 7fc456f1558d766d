#!/usr/bin/env -S python3 -B
"""lost-finish.py CASE: in a move that the proxy leaves to libvirt, the connection breaks at Finish. No lock guards the disk.

  reply, call     Finish's reply is lost, or the call. In `cut` b then stays out of reach, and in `defined` it has a definition of its own
  agent           as `reply`, and a's agent dies. `frozen` has a's proxy die, and its agent stand still
  direct          as `reply`, for a caller that is not peer to peer. `answer` also asks that this caller be told the truth
  postcopy        as `reply`, after QEMU's postcopy, which needs `released=proxy`
  soon, late      the guest runs on b and is deleted, and the reply is lost at once, or 41 s later. In `onward` the guest moves on to c
  resolved        as `soon`, in which b's libvirt gives the disk to root. An operator then resumes a's copy
  orphan          a's proxy dies, and the reply is not lost
  restart         a's libvirtd dies at the call
  refused         b fails Finish, for a move that leaves no definition. `refused-direct` has no `--p2p`
  unannounced     as `refused`, and b's agent gets no event for the end of a QEMU. In `belated` it gets that only during its next call
  forgotten       as `refused`, and a's agent is down until libvirt has replied"""
from rig import *

STOPPED = 5

def break_finish(message, send, ends):
    a, b = hosts["a"], hosts["b"]
    if broken and CASE == "cut":
        return hang_up(*ends)
    is_at_call = IS_REFUSED or CASE in ("call", "defined", "cut", "restart")
    if (message.procedure, message.kind) != (FINISH, CALL if is_at_call else REPLY):
        return send()
    if CASE in ("late", "soon", "onward", "resolved"):
        onward = "migrate --live --p2p --persistent --undefinesource web qemu+tcp://c/system"
        broken.append(b.virsh(onward if CASE == "onward" else "'destroy web; undefine web'"))
        return threading.Timer(41 * (CASE == "late"), hang_up, ends).start()
    if CASE in ("frozen", "orphan"):
        a.kill("proxy")
        time.sleep(3)  # The agent waits a second for the proxy's word.
        CASE == "frozen" and a.signal("agent", signal.SIGSTOP)
    part = {"agent": "agent", "forgotten": "agent", "restart": "libvirtd"}.get(CASE)
    part and a.kill(part)
    IS_REFUSED and os.kill(b.qemu(), signal.SIGKILL)
    broken.append(True)
    send() if IS_REFUSED or CASE == "orphan" else hang_up(*ends)

def hide_end(message, send, ends):
    if message.procedure == LIFECYCLE and message[-8:-4] == struct.pack(">I", STOPPED):
        hidden[ends] = send
        return
    CASE == "belated" and ends in hidden and hidden.pop(ends)()
    send()

def test():
    a, b, said = Host("a", agent=False), Host("b", agent=False), []
    CASE in ("unannounced", "belated") and b.relay(hide_end)
    a.start("agent"), b.start("agent")
    CASE == "defined" and b.define(mib=32)
    CASE == "onward" and Host("c")
    b.relay_peers(break_finish)
    CASE == "postcopy" and (a.allow_postcopy(), b.allow_postcopy(), a.slow(20))
    a.boot_guest(mib=32, disk_more="<shareable/>" * (CASE != "resolved"))
    a.virsh("autostart web")
    manner = {"direct": "", "answer": "", "refused-direct": "", "postcopy": f"--p2p --postcopy {PASSED_ON}"}.get(CASE, f"--p2p {PASSED_ON}")
    command = f"migrate --live {manner} {'' if IS_REFUSED else '--persistent --undefinesource'} --migrateuri tcp://b web qemu+tcp://{RELAY}/system"
    threading.Thread(target=lambda: said.append(a.virsh(command, proxied=True, check=False)), daemon=True).start()
    if CASE == "postcopy":
        wait(lambda: '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
        a.virsh("migrate-postcopy web", proxied=True)
        wait(lambda: "(post-copy)" in a.state(), 60, "postcopy")
        a.slow(None)
    wait(lambda: broken, 60, "Finish")
    runs = lambda host: host.state().startswith("running")
    if CASE == "agent":
        if wait(lambda: runs(a) and runs(b), 2):
            return ["two copies run"]
        a.start("agent")
    if CASE == "frozen":
        if wait(lambda: runs(a) and runs(b), 2):
            return ["two copies run"]
        a.signal("agent", signal.SIGCONT)
    if CASE == "forgotten":
        wait(lambda: "None" in a.virsh("domjobinfo web", check=False), 60, "libvirt's reply")
        a.start("agent")
    CASE == "restart" and a.start("libvirtd")
    wait(lambda: said, 100, "the answer")
    say(said[0] or "success", "| on a:", a.state(), "| on b:", b.state())
    if runs(a) and runs(b):
        return ["two copies run"]
    if CASE in ("late", "soon", "onward"):
        return ["a runs a copy that is older than its disk"] * runs(a)
    if CASE in ("orphan", "frozen"):
        # The agent fails virsh's Close, as it does any call that needs libvirtd.
        said[0] = said[0].replace("error: One or more references were leaked after disconnect from the hypervisor", "")
    if CASE in ("restart", "resolved"):
        runs(a) or a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml", check=False)
        is_roots = os.stat(f"{W}/shared/web.raw").st_uid == 0 and CASE == "resolved"
        return ["the only copy is left paused"] * (not runs(a)) + ["root has its disk"] * is_roots
    if CASE == "answer":
        return ["the guest has moved, and its caller hears of a failure"] * bool(said[0] and runs(b))
    if CASE == "direct":
        # Its own Finish has failed, so no answer of the proxy's can tell it better.
        return [] if runs(b) and wait(lambda: a.state() == "undefined", 30) else ["the source keeps its copy"]
    if CASE == "cut":
        if runs(a) or "kept paused" not in said[0] or not a.virsh("resume web", check=False):
            return ["a runs a guest that may have run on b"]
        a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml")
    CASE == "refused-direct" and wait(lambda: runs(a), 30)
    if CASE in ("call", "defined", "cut") or IS_REFUSED:
        is_as_before = said[0] and runs(a) and "web" in a.virsh("list --autostart") and not Mailbox(a).wrong_pages()
        return [] if is_as_before and not a.virsh("suspend web") + a.virsh("resume web", check=False) else ["the guest is not back as it was"]
    return [] if not said[0] and runs(b) and a.state() == "undefined" else ["the guest has moved, and the answer or the source says otherwise"]

CASE, broken, hidden = sys.argv[1], [], {}
IS_REFUSED = CASE in ("refused", "refused-direct", "unannounced", "belated", "forgotten")
main(test)
