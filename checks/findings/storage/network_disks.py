"""The proxy's hosts with a controller, a storage server, and the guest of guest.c. Import this in place of `rig`, which reads SUITE as it loads."""

import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
os.environ["SUITE"] = "trixie+storage"
sys.path[:0] = [str(HERE.parent / "proxy"), str(HERE.parent / "files")]

from hosts import DECANT, start_controller
from rig import BY_STREAM, MACHINE, Host, W, main, say, sh, wait

__all__ = ["BY_STREAM", "W", "main", "say", "sh", "wait"]

SERVE, LOCAL = HERE.parent / "libvirt/lib/serve-disk", "/var/lib/libvirt/images"
KEY = "00000000-0000-4000-8000-00000000001c"
CONSOLE, STORE_PID = Path(f"{W}/shared/console"), Path(f"{W}/s/var/pid")
NBD, CEPH = "unique:10.9.0.9:108*", "unique:10.9.0.9:6789"


def decant(words: str) -> tuple[int, str]:
    done = subprocess.run(f"timeout 150 {DECANT} {words} 2>&1 </dev/null", shell=True, text=True, stdout=subprocess.PIPE, check=False)
    return done.returncode, done.stdout.strip()


def start_store() -> None:
    sh(f"mkdir -p {W}/s/etc {W}/s/var/lib; cp /etc/passwd /etc/group {W}/s/etc")
    store = subprocess.Popen(["unshare", "-mn", "sh", "-ec", f"""mount -nt overlay d -o lowerdir=/var/cache/decant-lab/trixie+storage/usr:/usr /usr
        mount -n --bind {W}/s/etc /etc; mount -n --bind {W}/s/var /var; mount -nt tmpfs r /run; ln -s /run /var/run; touch /var/up; exec sleep infinity"""])
    STORE_PID.write_text(str(store.pid))
    wait(lambda: os.path.exists(f"{W}/s/var/up"), 60, "the store")
    sh(f"ip link add vs up master net type veth peer name eth0 netns {store.pid}")
    on_store("ip link set lo up; ip address add 10.9.0.9/24 dev eth0; ip link set eth0 up")


def on_store(command: str) -> str:
    enter = ["nsenter", "-t", STORE_PID.read_text(), "-m", "-n", "env", "PATH=/usr/sbin:/usr/bin"]
    return subprocess.check_output([*enter, "sh", "-c", command], text=True, stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL).strip()


def set_up(names: str = "ab", vouched: str = NBD, by_proxy: bool = False) -> list[Host]:
    """With `by_proxy` each host has a proxy, and there is no controller."""
    sh(f"""gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none \
           -I{HERE}/../files -o {W}/shared/guest {HERE}/guest.c; touch {CONSOLE}""")
    start_store()
    Path(f"{W}/secrets").write_text(sh(f"{SERVE} x secrets") + f"""
        echo "<secret><uuid>{KEY}</uuid></secret>" | virsh -q secret-define /dev/stdin; printf secret | virsh -q secret-set-value {KEY} --plain --file /dev/stdin""")
    hosts = [Host(name, agent=False, proxy=False) for name in names]
    for host in hosts:
        config = Path(host.dir, "agent.toml")
        text = config.read_text() if by_proxy else re.sub("proxy_socket.*\n", "trust_peers = true\n", config.read_text())
        config.write_text(f"{text}vouched_servers = ['{vouched}']\n")
        host.sh(f"mkdir -p -m 777 {LOCAL} /var/log/libvirt/qemu; sh {W}/secrets", check=False)
        host.start("agent")
        if by_proxy:
            host.start("proxy")
    if not by_proxy:
        start_controller(hosts)
    return hosts


def serve(protocol: str, name: str = "web") -> str:
    """Makes a disk of 64 MiB, and gives its <source>."""
    source = on_store(f"{SERVE} 10.9.0.9 {protocol} {name} 64")
    return source.replace("</source>\n", "") + "</source>" if "</source>\n<auth" in source else source


def disk(kind: str, driver: str, source: str, index: int = 0) -> str:
    """The guest uses the first disk only."""
    address = "<address type='pci' bus='0' slot='16'/>" * (index == 0)
    return f"<disk type='{kind}'><driver {driver}/>{source}<target dev='vd{chr(ord('a') + index)}' bus='virtio'/>{address}</disk>"


def console() -> str:
    return CONSOLE.read_text(errors="replace")


def boot(host: Host, disks: str, more: str = "") -> None:
    Path(f"{W}/shared/web.xml").write_text(f"""<domain type='qemu'><name>web</name><memory unit='MiB'>64</memory>{more}
        <os><type arch='x86_64' machine='{MACHINE}'>hvm</type><kernel>{W}/shared/guest</kernel></os><features><acpi/></features><devices>{disks}
        <serial type='file'><source path='{CONSOLE}' append='on'/></serial><controller type='usb' model='none'/><memballoon model='none'/></devices></domain>""")
    host.virsh(f"define {W}/shared/web.xml")
    host.virsh("start web")
    wait(lambda: "\nsum" in console(), 90, "the boot")


def order(host: Host, letter: str) -> None:
    host.virsh(f"qemu-monitor-command web --hmp 'o /b 0x3ff {ord(letter)}'")


def rest(host: Host) -> None:
    """The guest flushes, and from then on only prints."""
    order(host, "i")
    wait(lambda: "idle" in console(), 30, "the guest to rest")


def advances(seconds: int = 20) -> bool:
    before = len(console())
    return bool(wait(lambda: len(console()) > before + 10, seconds))


def move(to: Host, options: str = "") -> bool:
    for _ in range(40):
        code, said = decant(f"vm migrate web --to {to.name} {options}")
        if not (code and re.search("has settled|busy with another|no VM|is no |already on|not known|is paused", said)):
            break
        time.sleep(0.5)
    say("the move:", *said.splitlines()[-2:])
    return code == 0


class Stops:
    """The times of over half a second in which the guest has printed nothing."""

    def __init__(self) -> None:
        self.ended: list[float] = []
        self.last = time.time()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        size = 0
        while True:
            now, new = time.time(), CONSOLE.stat().st_size
            if new != size:
                if now - self.last > 0.5:
                    self.ended.append(now - self.last)
                size, self.last = new, now
            time.sleep(0.01)

    def seconds(self) -> list[float]:
        return [*self.ended, time.time() - self.last]
