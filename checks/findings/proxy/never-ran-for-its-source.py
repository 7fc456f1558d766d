#!/usr/bin/env -S python3 -B
"""A move by QEMU's stream and one by the engine are aborted in precopy. b must tell a that the guest never ran there, and tell c nothing.
An operator's certificate gets nothing by that route."""

import http.client
import json
import ssl
import threading
from pathlib import Path
from typing import Any

from rig import BY_STREAM, Host, W, main, wait


def ask(host: Host, asker: str, path: str) -> Any:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(f"{W}/certs/{asker}/cert.pem", f"{W}/certs/{asker}/key.pem")
    connection = http.client.HTTPSConnection(host.ip, 7401, context=context, timeout=60)
    connection.request("GET", path)
    return json.load(connection.getresponse())


def abort_a_move(a: Host, b: Host, vm: str) -> str:
    """Gives its ID, once b has a lasting record of it."""
    words = f"migrate --live --p2p {vm} qemu+tcp://b/system"
    a.slow(5)
    caller = threading.Thread(target=a.virsh, args=(words,), kwargs={"proxied": True, "check": False})
    caller.start()
    wait(lambda: a.phase(vm) == "active", 60, "precopy")
    a.virsh(f"domjobabort {vm}", proxied=True)
    a.slow(None)
    caller.join()
    [move] = wait(lambda: [it["id"] for it in a.report()["migrations"] if it["vm"] == vm], 60, "a's report")
    record = Path(f"{b.dir}/var/lib/libvirt/decant/ledger/outcomes")
    wait(lambda: record.exists() and move in record.read_text(), 60, "b's record")
    return move


def test() -> list[str]:
    a, b, wrong = Host("a"), Host("b", proxy=False), []
    for vm, more in ("web", BY_STREAM), ("db", ""):
        a.boot_guest(vm, mib=64, more=more)
        path = f"/v2/migrations/{abort_a_move(a, b, vm)}/arrival"
        words = [ask(b, f"hosts/{it}", path) for it in "ac"]
        if words != ["never-ran", "unknown"]:
            wrong.append(f"of the move of {vm}, a and c hear {words}")
        if ask(b, "operators/ann", path).get("kind") != "forbidden":
            wrong.append("an operator is answered")
    return wrong


main(test)
