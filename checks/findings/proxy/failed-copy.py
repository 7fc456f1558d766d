#!/usr/bin/env -S python3 -B
"""The destination's QEMU dies in the pause of QEMU's stream, which copies two disks. The call must fail, and the guest run on.

libvirt misses the end of the first disk's copy if that comes while it sees to the failure of the second's.
A relay before the source's monitor delays the two events so that they come in that order."""

import json
import os
import signal
import socket
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig import BY_STREAM, Host, Mailbox, main, wait

FIRST, SECOND = "drive-virtio-disk1", "drive-virtio-disk2"


class Monitor:
    """Passes on every command, reply and event."""

    def __init__(self, path: Path, on_cancel: Callable[[], None]) -> None:
        self.on_cancel, self.lock = on_cancel, threading.Lock()
        self.held: dict[str, list[bytes]] = {FIRST: [], SECOND: []}
        self.ended: set[str] = set()
        self.last_cancel: str | None = None
        self.is_holding = self.are_cancelled = self.has_raced = False
        path.rename(real := path.with_name("real"))
        threading.Thread(target=self.serve, args=(socket.create_server(str(path), family=socket.AF_UNIX), real), daemon=True).start()

    def serve(self, listener: socket.socket, real: Path) -> None:
        self.libvirtd, self.qemu = listener.accept()[0], socket.socket(socket.AF_UNIX)
        self.qemu.connect(str(real))
        threading.Thread(target=self.read_qemu, daemon=True).start()
        while (received := socket.recv_fds(self.libvirtd, 1 << 20, 1))[0]:
            line, descriptors = received[:2]
            with self.lock:
                self.on_command(json.loads(line))
            socket.send_fds(self.qemu, [line], descriptors)
            for it in descriptors:
                os.close(it)

    def on_command(self, command: dict[str, Any]) -> None:
        name, arguments = command["execute"], command.get("arguments", {})
        if name == "block-job-cancel" and arguments["device"] == FIRST and not self.has_raced:
            self.is_holding = True
            self.on_cancel()
        elif name == "block-job-cancel" and self.is_holding:
            self.last_cancel = command["id"]
        elif name == "job-dismiss" and arguments["id"] == SECOND and self.is_holding:
            self.release(FIRST)
            self.is_holding, self.has_raced = False, True

    def read_qemu(self) -> None:
        for line in self.qemu.makefile("rb"):
            message = json.loads(line)
            with self.lock:
                job = message.get("data", {}).get("id")
                if self.is_holding and job in self.held:
                    self.held[job].append(line)
                    if message["data"]["status"] == "concluded":
                        self.ended.add(job)
                else:
                    self.libvirtd.sendall(line)
                self.are_cancelled |= self.last_cancel is not None and message.get("id") == self.last_cancel
                if self.are_cancelled and len(self.ended) == 2:
                    self.release(SECOND)

    def release(self, job: str) -> None:
        self.libvirtd.sendall(b"".join(self.held.pop(job, [])))


def test() -> list[str]:
    a, b = Host("a", proxy=False), Host("b")
    for host in a, b:
        host.sh("truncate -s 1M /var/vdb.raw /var/vdc.raw")
    disks = [f"</disk><disk type='file'><driver type='raw'/><source file='/var/{it}.raw'/><target dev='{it}' bus='virtio'/>" for it in ("vdb", "vdc")]
    a.boot_guest(mib=32, more=BY_STREAM, disk_more="".join(disks))

    def kill_destination() -> None:
        os.kill(b.qemu(), signal.SIGKILL)
        wait(lambda: b.state() == "undefined", 60, "the destination's QEMU to end")

    a.kill("libvirtd")
    monitor = Monitor(next(Path(f"{a.dir}/var/lib/libvirt/qemu").glob("domain-*/monitor.sock")), kill_destination)
    a.start("libvirtd")
    a.virsh("qemu-monitor-command web query-status")
    a.start("proxy")
    said: list[str] = []
    command = "migrate --live --p2p --copy-storage-all --migrate-disks vdb,vdc web qemu+tcp://b/system"
    threading.Thread(target=lambda: said.append(a.virsh(command, proxied=True, check=False)), daemon=True).start()
    wait(lambda: monitor.has_raced or said, 120, "the copies to end")
    assert monitor.has_raced, said
    if not wait(lambda: said and a.state().startswith("running"), 60):
        return [f"the guest is {a.state()}, and its caller has heard {said}"]
    assert said[0], "the call has succeeded"
    return ["the guest has wrong pages"] * (Mailbox(a).wrong_pages() > 0)


main(test)
