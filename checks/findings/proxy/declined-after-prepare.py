#!/usr/bin/env -S python3 -B
"""The destination's agent fails when libvirt has started its QEMU, and libvirtd never notices that it has hung up.

libvirt's own migration, which follows at once, must not meet that QEMU.
"""
import glob
from rig import *

def relay(listener, host):
    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                for path in glob.glob(f"{host.dir}/var/lib/libvirt/qemu/decant-*.sock"):
                    taken.append(sh(f"rm -f {path}"))
                sink.sendall(data)
        except OSError:
            pass
    while True:
        client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
        server.connect(f"{host.dir}/run/libvirt/libvirt-sock")
        kept.append(server)
        for ends in (client, server), (server, client):
            threading.Thread(target=pump, args=ends, daemon=True).start()

def test():
    a, b = Host("a"), Host("b", agent=False, proxy=False, libvirtd_conf="auth_unix_rw = 'none'\nkeepalive_interval = -1\n")
    listener = socket.create_server(f"{b.dir}/run/relay", family=socket.AF_UNIX)
    threading.Thread(target=relay, args=(listener, b), daemon=True).start()
    with open(f"{b.dir}/agent.toml", "a") as config:
        config.write("socket = '/run/relay'\n")
    b.start("agent")
    a.define("web", mib=32)
    a.virsh("start web")
    said = a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False)
    say(a.log("proxy"))
    assert taken and "leaving a migration to libvirt" in a.log("proxy"), "b did not fail after its Prepare"
    return [] if b.state("web").startswith("running") else [f"web did not move: {said}"]

kept, taken = [], []
main(test)
