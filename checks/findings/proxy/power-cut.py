#!/usr/bin/env -S python3 -B
"""The source loses power when the destination has every page, before its Confirm. It must not keep a definition that can be started.

With `libvirt`, the domain is one that the proxy leaves to libvirt. With `kept`, the caller has asked to keep the definition.
With `destination`, that host loses power when it has defined the domain, and the source's copy is resumed."""
from rig import *

CONFIRM, FINISH, RESUME = 307, 306, 28

def relay(listener, connect, is_last):
    """Drops the message that `is_last`, and all that follow it."""
    def pump(source, sink):
        try:
            while len(header := source.recv(20, socket.MSG_WAITALL)) == 20:
                length, _, _, procedure, kind = struct.unpack(">5I", header)
                message = header + source.recv(length - 20, socket.MSG_WAITALL)
                if is_last(procedure, kind):
                    return reached.append(True)
                sink.sendall(message)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
    while True:
        ends = listener.accept()[0], connect()
        for it in ends, ends[::-1]:
            threading.Thread(target=pump, args=it, daemon=True).start()

def test():
    by_libvirt, is_kept = "libvirt" in sys.argv, "kept" in sys.argv
    a, b = Host("a", agent=False), Host("b")
    config = open(f"{a.dir}/agent.toml").read()
    if by_libvirt:
        how = socket.create_server(("10.9.0.254", 16509)), lambda: socket.create_connection((b.ip, 16509)), lambda *it: it == (FINISH, 1)
    else:
        open(f"{a.dir}/agent.toml", "a").write("socket = '/run/relay'\n")
        def connect():
            server = socket.socket(socket.AF_UNIX)
            return server.connect(f"{a.dir}/run/libvirt/libvirt-sock") or server
        how = socket.create_server(f"{a.dir}/run/relay", family=socket.AF_UNIX), connect, lambda *it: it == (CONFIRM, 0)
    threading.Thread(target=relay, args=how, daemon=True).start()
    a.start("agent")
    a.boot_guest(mib=32, disk_more="<shareable/>" * by_libvirt)
    a.virsh("autostart web")
    nova = Nova(a.connect().domain(), "10.9.0.254" if by_libvirt else "b", NOVA & ~(UNDEFINE * is_kept), migrate_uri="tcp://b")
    wait(lambda: reached or nova.said, 60, "the last step")
    assert reached and ("leaving a migration" in a.log("proxy")) == by_libvirt, nova
    wait(lambda: b.state().startswith("running"), 30, "the guest to run on b")
    a.power_off()
    open(f"{a.dir}/agent.toml", "w").write(config)
    a.boot()
    if is_kept:
        wait(lambda: not os.listdir(f"{a.dir}/var/lib/libvirt/decant-leaving"), 30, "the agent to ask")
        return [] if a.state().startswith("shut off") else [f"on a it is {a.state()}"]
    return [] if wait(lambda: a.state() == "undefined", 30) else [f"the source keeps its definition: {a.state()}"]

def test_destination():
    a, b = Host("a"), Host("b", agent=False)
    config = open(f"{b.dir}/agent.toml").read()
    open(f"{b.dir}/agent.toml", "a").write("socket = '/run/relay'\n")
    def connect():
        server = socket.socket(socket.AF_UNIX)
        return server.connect(f"{b.dir}/run/libvirt/libvirt-sock") or server
    how = socket.create_server(f"{b.dir}/run/relay", family=socket.AF_UNIX), connect, lambda *it: it == (RESUME, 0)
    threading.Thread(target=relay, args=how, daemon=True).start()
    b.start("agent")
    a.boot_guest(mib=32)
    nova = Nova(a.connect().domain(), "b")
    wait(lambda: reached or nova.said, 60, "the resume")
    assert reached and os.path.exists(f"{b.dir}/etc/libvirt/qemu/web.xml"), nova
    b.power_off()
    open(f"{b.dir}/agent.toml", "w").write(config)
    b.boot()
    wait(lambda: nova.said, 2 * PATIENCE, "the call to fail")
    wrong = ["b removed a definition that may have been the only one"] * (b.state() == "undefined")
    a.sh(f"{W}/decant vm resolve web --resume --local={a.dir}/agent.toml")
    return wrong + ["the destination keeps its definition"] * (not wait(lambda: b.state() == "undefined", 30))

reached = []
main(test_destination if "destination" in sys.argv else test)
