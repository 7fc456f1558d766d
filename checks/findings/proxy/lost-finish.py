#!/usr/bin/env -S python3 -B
"""lost-finish.py CASE: in a move that the proxy leaves to libvirt, the connection breaks at Finish. No lock guards the disk.

  reply, call     Finish's reply is lost, or the call. In `cut` b then stays out of reach, and in `defined` it has a definition of its own
  agent           as `reply`, and a's agent dies. `frozen` has a's proxy die, and its agent stand still
  direct          as `reply`, for a caller that is not peer to peer
  postcopy        as `reply`, after QEMU's postcopy
  soon, late      the guest runs on b and is deleted, and the reply is lost at once, or 41 s later. In `onward` the guest moves on to c
  orphan          a's proxy dies, and the reply is not lost
  restart         a's libvirtd dies at the call
  refused         b fails Finish, for a move that leaves no definition. `refused-direct` has no `--p2p`
  unannounced     as `refused`, and b's agent gets no event for the end of a QEMU. In `belated` it gets that only during its next call
  forgotten       as `refused`, and a's agent is down until libvirt has replied"""
from rig import *

FINISH, LIFECYCLE, STOPPED = 306, 318, 5

def relay(listener):
    def pump(source, sink, is_reply):
        try:
            while len(header := source.recv(16, socket.MSG_WAITALL)) == 16:
                length, _, _, procedure = struct.unpack(">4I", header)
                message = header + source.recv(length - 16, socket.MSG_WAITALL)
                if procedure == FINISH and not IS_REFUSED and is_reply == (CASE not in ("call", "defined", "cut", "restart")):
                    if CASE in ("late", "soon", "onward"):
                        onward = "migrate --live --p2p --persistent --undefinesource web qemu+tcp://c/system"
                        broken.append(hosts["b"].virsh(onward if CASE == "onward" else "'destroy web; undefine web'"))
                        threading.Timer(41 * (CASE == "late"), lambda: [it.shutdown(socket.SHUT_RDWR) for it in (source, sink)]).start()
                        continue
                    if CASE in ("frozen", "orphan"):
                        hosts["a"].kill("proxy")
                        time.sleep(3)  # The agent waits a second for the proxy's word.
                        if CASE == "orphan":
                            broken.append(sink.sendall(message))
                            continue
                        hosts["a"].signal("agent", signal.SIGSTOP)
                    part = {"agent": "agent", "restart": "libvirtd"}.get(CASE)
                    broken.append(part and hosts["a"].kill(part))
                    break
                if procedure == FINISH and not is_reply and IS_REFUSED:
                    CASE == "forgotten" and hosts["a"].kill("agent")
                    broken.append(os.kill(hosts["b"].qemu(), signal.SIGKILL))
                sink.sendall(message)
            [it.shutdown(socket.SHUT_RDWR) for it in (source, sink)]
        except OSError:
            pass
    while True:
        client = listener.accept()[0]
        if broken and CASE == "cut":
            client.close()
            continue
        server = socket.create_connection((hosts["b"].ip, 16509))
        for ends in (client, server, False), (server, client, True):
            threading.Thread(target=pump, args=ends, daemon=True).start()

def hide_end(message, hidden):
    if message[12:16] == struct.pack(">I", LIFECYCLE) and message[-8:-4] == struct.pack(">I", STOPPED):
        hidden.append(message)
        return b""
    return hidden.pop() + message if hidden and CASE == "belated" else message

def rewrite(listener, upstream, change):
    def pump(source, sink):
        try:
            hidden = []
            while len(length := source.recv(4, socket.MSG_WAITALL)) == 4:
                sink.sendall(change(length + source.recv(int.from_bytes(length, "big") - 4, socket.MSG_WAITALL), hidden))
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
    while True:
        ends = listener.accept()[0], socket.socket(socket.AF_UNIX)
        if ends[1].connect_ex(upstream):
            ends[0].close()
            continue
        for it in ends, ends[::-1]:
            threading.Thread(target=pump, args=it, daemon=True).start()

def test():
    a, b, said = Host("a", agent=False), Host("b", agent=False), []
    if CASE in ("unannounced", "belated"):
        open(f"{b.dir}/agent.toml", "a").write("socket = '/run/relay'\n")
        ends = socket.create_server(f"{b.dir}/run/relay", family=socket.AF_UNIX), f"{b.dir}/run/libvirt/libvirt-sock"
        threading.Thread(target=rewrite, args=(*ends, hide_end), daemon=True).start()
    a.start("agent"), b.start("agent")
    CASE == "defined" and b.define(mib=32)
    CASE == "onward" and Host("c")
    threading.Thread(target=relay, args=(socket.create_server(("10.9.0.254", 16509)),), daemon=True).start()
    CASE == "postcopy" and (a.allow_postcopy(), b.allow_postcopy(), a.slow(20))
    a.boot_guest(mib=32, disk_more="<shareable/>")
    a.virsh("autostart web")
    manner = {"direct": "", "refused-direct": "", "postcopy": "--p2p --postcopy"}.get(CASE, f"--p2p {PASSED_ON}")
    command = f"migrate --live {manner} {'' if IS_REFUSED else '--persistent --undefinesource'} --migrateuri tcp://b web qemu+tcp://10.9.0.254/system"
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
    if CASE == "restart":
        runs(a) or a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml", check=False)
        return [] if runs(a) else ["the only copy is left paused"]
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

CASE, broken = sys.argv[1], []
IS_REFUSED = CASE in ("refused", "refused-direct", "unannounced", "belated", "forgotten")
main(test)
