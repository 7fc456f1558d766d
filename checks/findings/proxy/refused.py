#!/usr/bin/env -S python3 -B
"""refused.py [released=proxy|released=a]: a call that decant does not make itself is refused, with its remedy.
The guest stays as it was, and neither host keeps anything of the call. Then it moves, and so does a definition.

With `released=proxy` the proxies have outlived an upgrade, and with `released=a` the source has not had it yet.
Those ask to leave such a call to libvirt, and may have had the destination prepare by then."""

import ctypes
import os

from rig import (
    LIVE,
    RELEASED,
    Host,
    LibvirtError,
    Mailbox,
    call,
    main,
    say,
    wait,
)

TO_B = "web qemu+tcp://b/system"
REMEDIES = {
    f"--live {TO_B}": "add --p2p",
    f"--live --persistent --undefinesource {TO_B}": "add --p2p",
    f"--p2p {TO_B}": "add --live",
    f"--live --p2p --listen-address 0.0.0.0 {TO_B}": '"listen_address"; leave that out',
    f"--live --p2p --dname other {TO_B}": "leave out --dname",
}
# The last release leaves these to libvirt too, which fails them here.
LATER_REMEDIES = {
    f"--live --p2p --rdma-pin-all {TO_B}": "--rdma-pin-all; leave that out",
    f"--live --p2p --migrateuri unix:///run/stream {TO_B}": "tcp://HOST",
    "--live --p2p web qemu+unix://b/system": "in a URI for TLS, TCP or ssh",
}
OF_RELEASED = {"proxy": "restart decant-proxy", "a": "upgrade decant on the source"}


def traces(a: Host, b: Host) -> list[str]:
    found = {
        "the guest does not run": not a.state().startswith("running"),
        "it has a job": "None" not in a.virsh("domjobinfo web"),
        "it has lost its autostart": "web" not in a.virsh("list --autostart"),
        "it is barred": "decant-bar" in a.virsh("""qemu-monitor-command web query-blockstats '{"query-nodes":true}'"""),
        "b has a domain": bool(b.virsh("list --all --name")),
        "b has started a QEMU": not RELEASED and os.path.exists(f"{b.dir}/var/log/libvirt/qemu/web.log"),
    }
    return [trace for trace, is_there in found.items() if is_there]


def call_by_library(a: Host, b: Host) -> list[str]:
    """These callers stay connected, so a job that a refusal had left open would stay too."""
    domain, peer = a.connect().domain().handle, b.connect(proxied=False).handle
    said = []
    for name, rest in ("virDomainMigrate3", (None, 0, LIVE)), ("virDomainMigrate", (ctypes.c_ulong(LIVE), None, None, ctypes.c_ulong(0))):
        try:
            if call(name, domain, peer, *rest) == 0:
                raise LibvirtError
            said.append("")
        except LibvirtError as error:
            said.append(str(error))
    return said


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32)
    a.virsh("autostart web")
    calls = REMEDIES if RELEASED else REMEDIES | LATER_REMEDIES
    for options, remedy in calls.items():
        said = a.virsh(f"migrate {options}", proxied=True, check=False)
        say(f"{options}: {said or 'success'}")
        if OF_RELEASED.get(RELEASED, remedy) not in said:
            return [f"`{options}` is not refused with its remedy"]
        if not wait(lambda: not traces(a, b), 30 if RELEASED else 0):
            return traces(a, b)
    for said in call_by_library(a, b):
        if OF_RELEASED.get(RELEASED, "add --p2p") not in said:
            return [f"libvirt's library is not refused with the remedy: {said}"]
    if not wait(lambda: not traces(a, b), 30 if RELEASED else 0):
        return traces(a, b)

    if (said := a.virsh(f"migrate --live --p2p {TO_B}", proxied=True, check=False)) or Mailbox(b).wrong_pages():
        return [f"it does not move afterwards: {said}"]
    for vm, manner in ("db", ""), ("mail", "--p2p"):
        a.define(vm, mib=32)
        a.virsh(f"migrate --offline --persistent --undefinesource {manner} {vm} qemu+tcp://b/system", proxied=True, check=False)
        if a.state(vm) != "undefined" or not b.state(vm).startswith("shut off"):
            return [f"the definition of {vm} has not moved"]
    return []


main(test)
