"""The proxy's hosts, each with a TPM's emulator, and a disk of its own that can fill up and that forgets in a power cut what was not synced."""

import fcntl
import os
import re
import socket
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import rig
from rig import W, sh, wait

CONTROLLER = "10.9.0.254:7400"
# Its orders wait for restarted agents. See lib/operator.
DECANT = f"{W}/operator/decant --controller {CONTROLLER} --certs {W}/certs/operators/ann"
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
STORAGE = "/var/cache/decant-lab/trixie+storage/usr"
LIBRARIES = f"{STORAGE}/lib/x86_64-linux-gnu"
# How each file system is made, and mounted. The copy that a power cut leaves has the UUID of the image that it replaces.
FILE_SYSTEMS = {
    "ext4": ("mkfs.ext4 -q -m 0", "loop,discard"),
    "XFS": (f"{LIBRARIES}/ld-linux-x86-64.so.2 --library-path {LIBRARIES} {STORAGE}/sbin/mkfs.xfs -q", "loop,discard,nouuid"),
}
SWTPM = {
    "swtpm_setup.conf": "create_certs_tool = /usr/bin/swtpm_localca\ncreate_certs_tool_config = /etc/ca.conf\ncreate_certs_tool_options = /etc/ca.options\n",
    "ca.conf": "statedir = /var/ca\nsigningkey = /var/ca/key\nissuercert = /var/ca/cert\ncertserial = /var/ca/serial\n",
    "ca.options": "--platform-manufacturer x\n--platform-version x\n--platform-model x\n",
    "libvirt/qemu.conf": "swtpm_user = 'libvirt-qemu'\nswtpm_group = 'libvirt-qemu'\n",
}


class Host(rig.Host):
    def __init__(self, name: str, file_system: str = "ext4") -> None:
        make, self.mount_options = FILE_SYSTEMS[file_system]
        self.root = Path(W, name)
        self.has_proxy = False
        # Is given the procedure of each call that decant makes to this host's libvirtd. The call waits until that returns.
        self.on_call: Callable[[int], None] = lambda _: None
        sh(f"""set -e; mkdir -p {self.root}/disk {self.root}/logs; cd {self.root}; truncate -s 1G image; {make} image
            mount -no {self.mount_options} image disk; mkdir disk/etc disk/var; ln -s disk/etc disk/var .
            mkdir -p var/lib/libvirt/images var/log/libvirt/qemu; mkdir -m 777 var/ca""")
        for hook, installed in ("libvirt-hook", "decant"), ("libvirt-chains-hook", "decant-chains"):
            sh(f"install -D packaging/{hook} {self.root}/etc/libvirt/hooks/qemu.d/{installed}")
        super().__init__(name, agent=False, proxy=False)
        self.kill("libvirtd")
        for path, text in SWTPM.items():
            with open(self.root / "etc" / path, "a") as file:
                file.write(text)
        self.start("libvirtd")
        self.settings = (self.root / "agent.toml").read_text() + f"socket = '{self.root}/relay'\n"
        rig.relay(socket.create_server(f"{self.root}/relay", family=socket.AF_UNIX), f"{self.root}/run/libvirt/libvirt-sock", self.pass_on)

    def pass_on(self, message: rig.Message, send: Callable[[], None], _: object) -> None:
        if message.kind == rig.CALL:
            self.on_call(message.procedure)
        send()

    def start(self, part: str) -> None:
        # The domains' logs are kept off the disk, since they must tell where a guest ran, up to a power cut.
        self.sh(f"mountpoint -q /var/log/libvirt/qemu || mount -n --bind {self.root}/logs /var/log/libvirt/qemu")
        # The hook `decant-chains` checks nothing unless it finds the program.
        self.sh(f"mountpoint -q /usr/local/bin || {{ mount -nt tmpfs bin /usr/local/bin && ln -s {W}/decant /usr/local/bin; }}")
        super().start(part, ["env", f"DECANT_SABOTAGE={os.environ.get('DECANT_SABOTAGE', '')}"])

    def serve(self, has_proxy: bool = False, trusts_peers: bool = False) -> None:
        """Starts the agent anew, for the proxy's callers or for a controller."""
        if "agent" in self.daemons:
            self.kill("agent")
        self.has_proxy = has_proxy
        settings = self.settings if has_proxy else re.sub("proxy_socket.*\n", "", self.settings)
        (self.root / "agent.toml").write_text(settings + "trust_peers = true\n" * trusts_peers)
        self.revive()

    def revive(self) -> None:
        for part in ["libvirtd", "agent"] + ["proxy"] * self.has_proxy:
            if part not in self.daemons or self.daemons[part].poll() is not None:
                self.start(part)

    def spawn(self, command: str) -> subprocess.Popen[str]:
        return spawn(f"{' '.join(self.enter())} {command}")

    def path(self, path: str) -> Path:
        """Where one of this host's files is, seen from outside it."""
        return Path(path) if path.startswith(W) else self.root / path.lstrip("/")

    def sync(self) -> None:
        sh(f"sync -f {self.root}/disk")

    def fill_disk(self) -> None:
        with open(self.root / "disk/filler", "ab") as filler:
            for step in 1 << 26, 1 << 20, 1 << 12:
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError:
                    continue

    def free_disk(self) -> None:
        (self.root / "disk/filler").unlink(missing_ok=True)
        self.sync()

    def forget_unsynced(self) -> None:
        """Leaves the disk as a power cut does. The other host's namespace may keep the old mount, so the new one has a copy of the image."""
        disk = os.open(self.root / "disk", os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(disk)
        sh(f"set -e; cd {self.root}; umount -nl disk; cp --sparse=always image next; mv next image; mount -no {self.mount_options} image disk")


def spawn(command: str) -> subprocess.Popen[str]:
    return subprocess.Popen(f"exec {command}", shell=True, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def start_controller(hosts: list[Host]) -> subprocess.Popen[str]:
    os.mkdir(f"{W}/controller")
    Path(W, "controller.toml").write_text(f"listen = '{CONTROLLER}'\ncerts = '{W}/certs/controller'\nstore = '{W}/controller/store'\n")
    controller = spawn(f"{W}/decant controller --config {W}/controller.toml >{W}/controller/controller.log 2>&1")
    for host in hosts:
        wait(lambda host=host: spawn(f"{DECANT} host add {host.name} {host.ip}:7401").wait() == 0, 60, f"the controller to add {host.name}")
    return controller
