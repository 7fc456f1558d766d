"""The local disks of the seeds' soak, and hosts that have volumes. A loop device stands for a logical volume, since not every kernel has the device mapper."""

import os
import random
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import ClassVar

import rig
from blocks import BLOCK, contents
from domain import IMAGES, SHARED
from hosts import Host
from judge import Violation
from rig import W, sh, wait

VOLUMES, LUNS, SECRET = "/run/vg0", "/run/luns", "00000000-0000-4000-8000-00000000005e"
KEY = "--object secret,id=key,data=soak"
# Each kind's format, and its options for `qemu-img convert`.
KINDS = {
    "raw": ("raw", ""),
    "qcow2": ("qcow2", ""),
    "preallocated qcow2": ("qcow2", "-o preallocation=metadata"),
    "qcow2 with small clusters": ("qcow2", "-o cluster_size=4k"),
    "qcow2 with subclusters": ("qcow2", "-o cluster_size=512k,extended_l2=on"),
    "compressed qcow2": ("qcow2", "-c"),
    "an overlay on a local base": ("qcow2", ""),
    "an overlay on a shared base": ("qcow2", ""),
    "an overlay on a shared device": ("qcow2", ""),
    "a volume": ("raw", ""),
    "qcow2 on a volume": ("qcow2", ""),
    "LUKS": ("luks", "-o key-secret=key,iter-time=1"),
    "qcow2 with LUKS": ("qcow2", "-o encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=1"),
}
DRIVERS = ["", "discard='unmap'", "cache='none'", "cache='none' io='native' discard='unmap'", "cache='none' discard='unmap' detect_zeroes='unmap'", "cache='writethrough'"]
IO_THREAD, FILTER = "iothread='1'", "copy_on_read='on'"


class VolumeHost(Host):
    # The loop devices that every host has, by their paths.
    luns: ClassVar[dict[str, int]] = {}

    def __init__(self, name: str, file_system: str = "ext4") -> None:
        # A loop device lasts while the soak has it open, and keeps its page cache for as long.
        self.loops: dict[str, int] = {}
        # Is given each call that decant makes to this host's libvirtd, which waits until that returns.
        self.on_message: Callable[[bytes], None] = lambda _: None
        self.is_prepared = False
        super().__init__(name, file_system)
        self.settings += f"local_directories = ['{IMAGES}', '{VOLUMES}']\ndevices = ['{VOLUMES}/*', '{LUNS}/*']\nvouched_directories = ['{LUNS}']\nseed_min_mib = 0\n"
        Path(SHARED, "secret.xml").write_text(f"<secret><uuid>{SECRET}</uuid></secret>")
        self.virsh(f"'secret-define {SHARED}/secret.xml; secret-set-value {SECRET} c29haw=='", check=HAS_SECRETS)
        self.sync()

    def pass_on(self, message: rig.Message, send: Callable[[], None], ends: object) -> None:
        if message.kind == rig.CALL:
            self.on_message(message)
        super().pass_on(message, send, ends)

    def start(self, part: str) -> None:
        self.sh(f"mkdir -p {VOLUMES} {LUNS}")
        self.link_luns()
        for name, loop in self.loops.items():
            self.link_volume(name, loop)
        super().start(part)

    def below(self, volume: str) -> Path:
        """The storage under a volume's page cache."""
        return self.root / f"volume-{volume}"

    def attach(self, volume: str) -> None:
        self.loops[volume] = open_loop(self.below(volume))

    def link_luns(self) -> None:
        for path, loop in self.luns.items():
            number = os.fstat(loop).st_rdev
            self.sh(f"[ -e {path} ] || mknod {path} b {os.major(number)} {os.minor(number)}")

    def link_volume(self, volume: str, loop: int) -> None:
        number = os.fstat(loop).st_rdev
        major, minor = os.major(number), os.minor(number)
        self.sh(f"[ -e /run/dm-{minor} ] || mknod /run/dm-{minor} b {major} {minor}; ln -sf ../dm-{minor} {VOLUMES}/{volume}")

    def add_volume(self, volume: str, size: int) -> None:
        sh(f"truncate -s {size} {self.below(volume)}")
        self.attach(volume)
        self.link_volume(volume, self.loops[volume])

    def remove_volumes(self) -> None:
        for volume, loop in self.loops.items():
            os.close(loop)
            self.below(volume).unlink()
        self.loops.clear()
        while self.luns:
            os.close(self.luns.popitem()[1])
        self.sh(f"rm -f {VOLUMES}/* {LUNS}/* /run/dm-*")

    def sync(self) -> None:
        super().sync()
        for loop in self.loops.values():
            os.fsync(loop)

    def forget_unsynced(self) -> None:
        for volume, loop in list(self.loops.items()):
            sh(f"cd {self.root}; cp --sparse=always {self.below(volume)} next-volume && mv next-volume {self.below(volume)}")
            self.attach(volume)
            os.close(loop)
        super().forget_unsynced()

    def fail_writes(self, seconds: float) -> None:
        """Every write to one of its image files fails for so long, though the file is open."""
        self.sh(f"chattr +i {IMAGES}/*; sleep {seconds}; chattr -i {IMAGES}/*; sync -f {IMAGES}", check=False)

    def allow_slow_writes(self) -> None:
        """For the QEMUs that start from now on."""
        sh(f"gcc -O1 -Wall -Wextra -shared -fPIC -o {SHARED}/slow-writes-{self.name}.so {Path(__file__).parent}/slow-writes.c")
        self.path("/etc/ld.so.preload").write_text(f"{SHARED}/slow-writes-{self.name}.so\n")
        self.sync()

    def slow_writes(self, are_slow: bool) -> None:
        self.sh(f"{'touch' if are_slow else 'rm -f'} /run/slow-writes")

    def stall_writes(self) -> None:
        """For 3 s, since a move rightly gives up after a pause of 10."""
        flag = self.path("/run/stalled-writes")
        flag.touch()
        threading.Timer(3, flag.unlink, kwargs={"missing_ok": True}).start()

    @contextmanager
    def between_passes(self) -> Iterator[None]:
        """Stops the agent while it has no seed open. Nothing guards a copy against a second writer while it is being written."""

        def stops() -> bool:
            self.signal("agent", signal.SIGSTOP)
            if ".decant-partial-" in sh(f"ls -l /proc/{self.daemons['agent'].pid}/fd", check=False):
                self.signal("agent", signal.SIGCONT)
                return False
            return True

        wait(stops, 120, "a copy ahead to rest")
        try:
            yield
        finally:
            self.signal("agent", signal.SIGCONT)

    def sent_bytes(self) -> int:
        return next(int(line.split(":")[1].split()[0]) for line in Path("/proc/net/dev").read_text().splitlines() if line.strip().startswith(f"v{self.name}:"))


HAS_SECRETS = any(Path(rig.DEBIAN, "usr").glob("lib/*/libvirt/connection-driver/libvirt_driver_secret.so"))


def open_loop(file: Path) -> int:
    device = sh(f"losetup --find --show {file}")
    loop = os.open(device, os.O_RDONLY)
    sh(f"losetup -d {device}")
    return loop


def draw_values(rng: random.Random, blocks: int, holes: list[int] | None = None) -> list[int]:
    """Runs of data, with a third left as `holes` has it, or as zeros."""
    values = list(holes or [0] * blocks)
    start = 0
    while start < blocks:
        end = min(blocks, start + rng.choice([3, 16, 100, 512]))
        if start == 0 or rng.random() < 0.66:
            values[start:end] = (rng.getrandbits(29) | 1 << 30 for _ in range(start, end))
        start = end
    return values


class Disk:
    def __init__(self, domain: str, index: int, kind: str, rng: random.Random) -> None:
        """`kind` may go on, after a colon, with the attributes of its `<driver>`."""
        kind, colon, driver = kind.partition(": ")
        self.index, self.target, self.kind, self.driver = index, f"vd{'abc'[index]}", kind, driver.strip() if colon else rng.choice(DRIVERS)
        self.format, self.options = KINDS[kind]
        self.is_volume, self.is_encrypted, self.name = "volume" in kind, "LUKS" in kind, f"{domain}-{self.target}"
        self.path = f"{VOLUMES}/{self.name}" if self.is_volume else f"{IMAGES}/{self.name}.{self.format}"
        self.base = f"{SHARED if 'shared' in kind else IMAGES}/{self.name}-base.qcow2" if "overlay" in kind else ""
        self.base_format = "qcow2"
        if "device" in kind:
            self.base, self.base_format = f"{LUNS}/{self.name}-base", "raw"
        self.is_resizable = not self.is_volume and not self.is_encrypted
        # docs/seeds.md lists what only a move copies.
        self.can_go_ahead = self.is_resizable and not self.base.startswith(LUNS)
        # Not every disk ends with a whole cluster, or even a whole block. QEMU fails on such a raw file with direct I/O: see odd-size.py.
        may_be_odd = not self.is_volume and (self.format == "qcow2" or "cache='none'" not in self.driver)
        self.size = (rng.randrange(16, 28) << 20) + rng.choice([0, 0, 3 * BLOCK] + [BLOCK + 512] * may_be_odd)

    def __str__(self) -> str:
        return f"{self.target} ({', '.join(filter(None, [self.kind, self.driver]))})"

    def create(self, home: VolumeHost, other: VolumeHost, rng: random.Random) -> list[int]:
        """Gives its blocks' values."""
        raw, values = Path(W, "contents"), draw_values(rng, self.size // BLOCK)
        raw.write_bytes(contents(values).ljust(self.size, b"\0"))
        if self.base.startswith(LUNS):
            lun = Path(W, "lun")
            lun.write_bytes(raw.read_bytes())
            home.luns[self.base] = open_loop(lun)
            lun.unlink()
            for host in home, other:
                host.link_luns()
        elif self.base:
            home.sh(f"qemu-img convert -O qcow2 {raw} {self.base}")
            other.path(self.base).write_bytes(home.path(self.base).read_bytes())
        if self.base:
            values = draw_values(rng, len(values), values)
            raw.write_bytes(contents(values).ljust(self.size, b"\0"))
            # A rebase keeps only the clusters that differ.
            home.sh(f"qemu-img create -f qcow2 -F raw -b {raw} {self.path} && qemu-img rebase -F {self.base_format} -b {self.base} {self.path}")
            return values
        if self.is_volume:
            for host in home, other:
                host.add_volume(self.name, self.size + (16 << 20) * (self.format == "qcow2"))
        make_image(home, f"convert {KEY} -O {self.format} {self.options} {raw} {self.path}")
        if self.is_volume:
            self.make_blank(other)
        return values

    def make_blank(self, host: VolumeHost) -> None:
        """Makes the place of a copy that no agent makes, as docs/disks.md says."""
        host.sh(f"blkdiscard -fz {self.path}" if self.is_volume else f"rm -f {self.path}")
        if self.format != "raw":
            make_image(host, f"create {KEY} -f {self.format} {self.options} {self.path} {self.size}")

    def write(self, host: VolumeHost, path: str, first: int, values: list[int]) -> None:
        """Writes blocks into this disk's image at `path`, which no QEMU has open."""
        Path(W, "blocks").write_bytes(contents(values))
        host.sh(f"qemu-io {KEY} -c 'write -s {W}/blocks {first * BLOCK} {len(values) * BLOCK}' {self.image_options(path)}")

    def image_options(self, path: str) -> str:
        secret = {"LUKS": ",key-secret=key", "qcow2 with LUKS": ",encrypt.key-secret=key"}.get(self.kind, "")
        return f"--image-opts driver={self.format},file.driver={'host_device' if path.startswith(VOLUMES) else 'file'},file.filename={path}{secret}"

    def check(self, host: VolumeHost) -> None:
        """Its guest must be off. A crash may leak clusters, for which qemu-img gives 3."""
        if self.format == "qcow2":
            said = host.sh(f"qemu-img check {KEY} {self.image_options(self.path)}; echo $?", check=False)
            if said.split()[-1] not in ("0", "3"):
                raise Violation(f"qemu-img finds {self} corrupt: {said[:200]!r} ... {said[-300:]!r}")

    def xml(self) -> str:
        encryption = f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption>" * self.is_encrypted
        return f"""<disk type='{'block' if self.is_volume else 'file'}'><driver type='{self.format.replace('luks', 'raw')}' {self.driver}/>
            <source {'dev' if self.is_volume else 'file'}='{self.path}'>{encryption}</source>
            <target dev='{self.target}' bus='virtio'/><address type='pci' bus='0' slot='{16 + self.index}'/></disk>"""


def make_image(host: Host, arguments: str) -> None:
    """QEMU times LUKS's key derivation, and gives up if its clock shows no time at all."""
    while "accurate CPU usage" in (said := host.sh(f"qemu-img {arguments} >/dev/null || echo failed", check=False)):
        pass
    if said.endswith("failed"):
        raise RuntimeError(f"qemu-img {arguments} on {host.name}: {said}")
