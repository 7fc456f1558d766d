#!/usr/bin/env -S python3 -B
"""served.py [stream]: what OpenNebula and Nova add to a call.

With `--suspend` the guest arrives paused, with its local disk. If that move is aborted, it runs on at its source.
A `--dname` that is the domain's own renames nothing. A guest that was paused stays so, whether it moves or not."""

import threading

from rig import WAY, WAY_DISK, Host, Mailbox, main, wait


def migrate(source: Host, to: str, options: str) -> str:
    command = f"migrate --live --p2p --persistent --undefinesource {options} web qemu+tcp://{to}/system"
    return source.virsh(command, proxied=True, check=False)


def abort(source: Host, to: str, options: str) -> None:
    source.slow(2)
    caller = threading.Thread(target=migrate, args=(source, to, options))
    caller.start()
    wait(lambda: source.phase() == "active", 60, "precopy")
    source.virsh("domjobabort web", proxied=True)
    source.slow(None)
    caller.join()


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64, disk_more=WAY_DISK)
    abort(a, "b", "--suspend")
    if not a.state().startswith("running") or Mailbox(a).wrong_pages():
        return [f"after an abort the guest is {a.state()}"]

    a.sh("head -c 4M /dev/urandom >/var/local.raw")
    b.sh("truncate -s 4M /var/local.raw")
    before = a.sh("sha256sum /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    if said := migrate(a, "b", "--suspend --dname web --copy-storage-all --migrate-disks vdb"):
        return [f"the call is refused: {said}"]
    assert a.has_served_by(WAY)
    if (b.state(), a.state()) != ("paused (user)", "undefined") or b.sh("sha256sum /var/local.raw") != before:
        return [f"it is {b.state()} on b and {a.state()} on a, or its disk differs"]
    b.virsh("resume web")
    if Mailbox(b).wrong_pages():
        return ["the guest has wrong pages"]

    b.virsh("suspend web")
    a.sh("rm -f /var/local.raw; truncate -s 4M /var/local.raw")
    copying = "--copy-storage-all --migrate-disks vdb"
    abort(b, "a", copying)
    if b.state() != "paused (user)":
        return [f"after an abort the paused guest is {b.state()}"]
    if (said := migrate(b, "a", f"--suspend {copying}")) or a.state() != "paused (user)":
        return [f"the paused guest is {a.state()} on a: {said}"]
    a.virsh("resume web")
    return ["the guest has wrong pages"] * (Mailbox(a).wrong_pages() > 0)


main(test)
