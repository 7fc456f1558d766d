#!/usr/bin/env -S python3 -B
"""A call that is passed on and a move by the engine are aborted in precopy. b must tell a that the guest never ran there, and tell c nothing."""

import http.client
import json
import ssl
import threading
from pathlib import Path
from typing import Any

from rig import PASSED_ON, Host, W, main, wait


def ask(host: Host, asker: str, path: str) -> Any:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(f"{W}/certs/hosts/{asker}/cert.pem", f"{W}/certs/hosts/{asker}/key.pem")
    connection = http.client.HTTPSConnection(host.ip, 7401, context=context, timeout=60)
    connection.request("GET", path)
    return json.load(connection.getresponse())


def abort_a_move(a: Host, b: Host, vm: str, option: str) -> str:
    """Gives its ID, once b has a lasting record of it."""
    words = f"migrate --live --p2p {option} {vm} qemu+tcp://b/system"
    a.slow(5)
    caller = threading.Thread(target=a.virsh, args=(words,), kwargs={"proxied": True, "check": False})
    caller.start()
    if option:
        wait(lambda: '"active"' in a.virsh(f"qemu-monitor-command {vm} query-migrate"), 60, "precopy")
    else:
        wait(lambda: a.phase(vm) == "active", 60, "precopy")
    a.virsh(f"domjobabort {vm}", proxied=True)
    a.slow(None)
    caller.join()
    [move] = wait(lambda: [it["id"] for it in a.report()["migrations"] if it["vm"] == vm], 60, "a's report")
    record = Path(f"{b.dir}/var/lib/libvirt/decant-unused-arrivals")
    wait(lambda: record.exists() and move in record.read_text(), 60, "b's record")
    return move


def test() -> list[str]:
    a, b, wrong = Host("a"), Host("b", proxy=False), []
    for vm, option in ("web", PASSED_ON), ("db", ""):
        a.boot_guest(vm, mib=64)
        move = abort_a_move(a, b, vm, option)
        words = [ask(b, it, f"/v2/migrations/{move}/arrival") for it in "ac"]
        if words != ["never-ran", "unknown"]:
            wrong.append(f"of the move of {vm}, a and c hear {words}")
        if option:
            path = f"/v2/domains/{a.virsh(f'domuuid {vm}')}/state"
            wait(lambda path=path, move=move: ask(b, "a", path).get("never_ran") == move, 60, "b's word by the UUID")
            if ask(b, "c", path).get("never_ran"):
                wrong.append("c learns the move's ID from its domain's UUID")
    return wrong


main(test)
