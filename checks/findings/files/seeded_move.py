"""One move of a writer: a copy ahead, what befalls that before the move, the move's own faults, and a scan of every block."""

import json
import os
import queue
import random
import signal
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field

from domain import IMAGES, digests
from hosts import DECANT, spawn
from judge import Violation
from local_disks import Disk
from move import CALLS, SIGHTS, Move, Plan
from rig import BIN, SUITE, say, sh, wait
from tenant import SUSPEND
from writer import Writer

# A fault may be aimed at one of these commands to QEMU. Each also waits a little, while the guest writes on.
QMP = ["block-dirty-bitmap-add", "block-dirty-bitmap-disable", "block-dirty-bitmap-remove", "nbd-server-start", "block-export-add", "nbd-server-stop"]
QMP += ["blockdev-mirror", "job-pause", "job-resume", "block-job-cancel"]
IN_THE_SEED, BEFORE_THE_PAUSE = "the seed", "Suspend"
MOMENTS = [IN_THE_SEED] * 8 + [BEFORE_THE_PAUSE] * 3 + QMP + [*CALLS, *SIGHTS[1:]]
REPORT_TIMEOUT_S, SHORT_GAP_S = 3, 0.06
BY_BITMAP, BY_DIGESTS = "a seed, by its bitmap", "a seed, by digests"
# What can befall a host at any time, and what only a move can meet.
MISHAPS = ["kill agent", "kill libvirtd", "power cut", "full disk", "cut", "reset connections", "failing writes"]
FAULTS = [*MISHAPS, "cancel", "kill QEMU", "stop QEMU"]
COMMANDS = ["virsh suspend", "virsh domjobabort", "tenant restart", "tenant resize", "tenant backup", "another writer"]
# Release 0.4.0 overwrites the old disks of a guest that comes back.
REUSES_OLD_DISKS = "0.4.0" in sh(f"{BIN}/decant --version", check=False)


def is_command(message: bytes) -> bool:
    return any(f'"{command}"'.encode() in message for command in QMP)


def await_reports() -> None:
    """The controller may notice a silence only after it has ended. A host that passes for longer than that takes has reported since."""
    doubted_at = time.time()

    def have_come() -> bool:
        nonlocal doubted_at
        if not all(host["reachable"] for host in json.loads(sh(f"{DECANT} host list --json"))):
            doubted_at = time.time()
        time.sleep(0.2)
        return time.time() - doubted_at > REPORT_TIMEOUT_S + 1

    wait(have_come, 60, "the controller to hear from its hosts")


@dataclass
class SeededPlan(Plan):
    # writer.c's mode, and the link's rate.
    mode: str = "w"
    mbit: int | None = 400
    # "whole", "part", "slow", "snapshot" or nothing. Under "part" and "slow", `before` comes in mid-copy, and under "part" the move follows at once.
    # Under "snapshot", a tenant's snapshot and its commit each come at one of the copy's commands to QEMU.
    ahead: str = ""
    # Events, meddling, and mishaps with their sides.
    before: list[tuple[str, str]] = field(default_factory=list)
    # The guest flushes and stops writing just before its pause, and its new host then loses power.
    ends_in_power_cut: bool = False
    # With that, the guest stops writing already as the mirror starts, so that the mirror has nothing to flush.
    rests_early: bool = False
    # Or the guest's last writes are still on their way to the destination's storage as the mirror flushes.
    stalls_last_writes: bool = False
    ends_in_restart: bool = False
    # The destination's storage finishes writes out of order.
    has_slow_writes: bool = False
    # The longest that one of the move's commands to QEMU waits. A copy ahead makes too many for long gaps.
    linger_s: float = SHORT_GAP_S

    def __str__(self) -> str:
        parts = [f"mode {self.mode}", f"{self.mbit or 'any'} Mbit/s", self.is_paused and "paused", self.wants_postcopy and "postcopy", self.ahead and f"{self.ahead} ahead"]
        parts += [self.before and f"after {self.before}", self.faults and f"{self.faults} at {self.moment}", self.ends_in_power_cut and "then a power cut"]
        parts += [self.rests_early and "an early rest", self.stalls_last_writes and "a stall"]
        parts += [self.ends_in_restart and "then a restart", self.has_slow_writes and "slow writes", f"gaps of {self.linger_s} s"]
        return ", ".join(it for it in parts if it)


class SeededMove(Move):
    domain: Writer
    plan: SeededPlan

    def __init__(self, domain: Writer, plan: SeededPlan, rng: random.Random) -> None:
        super().__init__(domain, domain.other(), plan, rng)
        self.calls_to_skip = rng.choice([0, 0, 1, 2]) if plan.moment in QMP else self.calls_to_skip
        self.sent_before = 0
        self.logged: list[int] = []
        self.resized: Disk | None = None
        self.stopped: list[int] = []
        # The pause waits for another writer, which may not begin after that.
        self.pause_lock, self.is_pausing = threading.Lock(), False

    def precede(self) -> None:
        """Does all that comes before the move's order."""
        domain, plan = self.domain, self.plan
        self.make_places()
        domain.work(plan.mode.replace("h", "w"), 30)
        if plan.ahead:
            self.source.slow(plan.mbit)
            self.source.on_message = self.linger
            caller = self.copy_ahead()
        for kind, side in plan.before:
            if kind in MISHAPS:
                self.befall(kind, side)
            elif domain.undergo(kind):
                self.kinds.add(f"before: {kind}")
        if plan.ahead == "slow":
            self.await_fresh(caller)
        if plan.ahead:
            caller.kill()
            caller.communicate()
        self.make_places()
        domain.work(plan.mode, 30)
        self.boots, self.printed = domain.read_console().boots, domain.printed_on(self.destination)

    def copy_ahead(self) -> subprocess.Popen[str]:
        self.await_listed("running")
        wait(lambda: "of disk to spare" not in sh(f"{DECANT} host drain {self.source.name} --dry-run", check=False), 60, "the controller to see a freed disk")
        # A host that is prepared for its own drain takes no seed.
        if self.destination.is_prepared:
            sh(f"{DECANT} preparation cancel", check=False)
        self.source.is_prepared, self.destination.is_prepared = True, False
        self.sent_before = self.source.sent_bytes()
        is_slow = self.plan.ahead != "whole"
        # A guest that has a snapshot over one of the other disks cannot move meanwhile, or has nothing to copy ahead.
        disks = [disk for disk in self.domain.local if disk.can_go_ahead]
        turns = self.stop_at_each_command() if self.plan.ahead == "snapshot" and disks else None
        caller = spawn(f"{DECANT} host drain {self.source.name} --prepare {'--bandwidth 48mbit' * is_slow}")
        if turns:
            self.snapshot_and_commit(self.rng.choice(disks), caller, turns)
        if self.plan.ahead in ("part", "slow"):
            self.await_share(caller, 0.2)
        else:
            self.await_fresh(caller)
        self.kinds.add(f"{self.plan.ahead} ahead")
        return caller

    def await_fresh(self, caller: subprocess.Popen[str]) -> None:
        can_be_copied = any(disk.can_go_ahead for disk in self.domain.local)
        # A host keeps the definition of a guest that was lost in a move, and that names the disks' paths.
        can_be_copied &= self.destination.state(self.name) == "undefined"
        can_be_copied &= not self.domain.has_io_thread or SUITE.endswith("backports")
        if not wait(lambda: caller.poll() is not None, 120) or (caller.returncode and can_be_copied):
            caller.kill()
            why = sh(f"{DECANT} host drain {self.source.name} --dry-run", check=False)
            raise Violation(f"a copy ahead with no fault has failed: {caller.communicate()[0][-700:]!r}; a dry run says {why[-400:]!r}")

    def stop_at_each_command(self) -> queue.Queue[threading.Event]:
        """Each of the source's commands to QEMU waits until its event in that queue is set."""
        turns: queue.Queue[threading.Event] = queue.Queue()

        def take_turn(message: bytes) -> None:
            if is_command(message):
                turns.put(turn := threading.Event())
                turn.wait(5)

        self.source.on_message = take_turn
        return turns

    def snapshot_and_commit(self, disk: Disk, caller: subprocess.Popen[str], turns: queue.Queue[threading.Event]) -> None:
        self.kinds.add("a snapshot and a commit in a pass")
        for act, commands in (self.domain.snapshot, self.rng.randint(1, 8)), (self.domain.commit, self.rng.randint(1, 14)):
            turn = threading.Event()
            for _ in range(commands):
                turn.set()
                if wait(lambda: not turns.empty() or caller.poll() is not None, 20) and not turns.empty():
                    turn = turns.get()
            say(f"    {act.__name__} of {disk.target}, after {commands} commands")
            act(disk)
            turn.set()
        self.source.on_message = self.linger
        while not turns.empty():
            turns.get().set()

    def befall(self, kind: str, side: str) -> None:
        """A mishap outside the move, which is mended at once."""
        host = self.hosts[side]
        say(f"    {kind}, of {host.name}")
        if kind == "power cut":
            host.power_off()
            host.forget_unsynced()
            host.boot(agent=False, proxy=False)
        elif kind == "failing writes":
            self.destination.fail_writes(1)
        else:
            self.strike(kind, side)
            time.sleep(self.rng.choice([0, 0.5, 2]))
        host.cut(False)
        host.free_disk()
        host.revive()
        if kind in ("cut", "power cut"):
            await_reports()
        if not self.source.qemu(self.name):
            self.domain.start_or_fail()
        elif kind == "full disk":
            self.source.virsh(f"resume {self.name}", check=False)
        self.kinds.add(f"before: {kind}")

    def await_listed(self, state: str) -> None:
        def is_listed() -> bool:
            has_hosts = all(host["reachable"] for host in json.loads(sh(f"{DECANT} host list --json")))
            return has_hosts and any({self.name, self.source.name, state} <= set(it.split()) for it in sh(f"{DECANT} vm list").splitlines())

        wait(is_listed, 60, "the controller to list it")

    def make_places(self) -> None:
        """A volume or an encrypted image must exist, and be blank."""
        self.mend_listed_bases()
        given = [disk for disk in self.domain.local if disk.is_volume or disk.is_encrypted]
        for disk in given:
            if not disk.is_volume and not self.destination.path(disk.path).exists():
                disk.make_blank(self.destination)
        if given:
            self.await_listed("running")
            said = sh(f"{DECANT} vm migrate {self.name} --to {self.destination.name} --dry-run", check=False)
            if any(disk.path in said for disk in given):
                say(f"    the dry run says {said[-200:]!r}")
                self.kinds.add("a place made blank by hand")
                for disk in given:
                    disk.make_blank(self.destination)
            elif self.domain.has_foreign_volume and "holds other data" not in said:
                raise Violation(f"a move would overwrite a volume that someone has written to: {said[-200:]}")
            self.domain.has_foreign_volume = False

    def mend_listed_bases(self) -> None:
        """A libvirtd that has restarted lists a disk's base in the XML that it sends, and a definition may, so the destination must have the same."""
        for base in (disk.base for disk in self.domain.local if disk.base.startswith(IMAGES)):
            own, theirs = self.source.path(base), self.destination.path(base)
            if own.read_bytes() != theirs.read_bytes() and base in self.source.virsh(f"'dumpxml --migratable {self.name}; dumpxml --inactive {self.name}'"):
                self.await_listed("running")
                said = sh(f"{DECANT} vm migrate {self.name} --to {self.destination.name} --dry-run", check=False)
                if "cannot" not in said:
                    raise Violation(f"the guest would be opened on another base: {said[-200:]}")
                theirs.write_bytes(own.read_bytes())
                self.destination.sync()
                self.domain.precious |= digests([theirs])
                self.kinds.add("a base made equal by hand")

    def prepare(self) -> str:
        order = super().prepare()
        self.await_listed("paused" if self.plan.is_paused else "running")
        for host in self.hosts.values():
            host.on_message = self.on_message
        self.destination.slow_writes(self.plan.has_slow_writes)
        self.sent_before, self.logged = self.source.sent_bytes(), [len(host.log("agent")) for host in self.hosts.values()]
        return order

    def reuse(self) -> list[str]:
        """How the agents say that the move used a seed. It shows only that the soak has drawn that."""
        said = "".join(host.log("agent")[start:] for host, start in zip(self.hosts.values(), self.logged, strict=False))
        seeds, compared = said.count("a copy starts from a seed"), said.count("a seed is compared by digests")
        return [BY_BITMAP] * (seeds > compared) + [BY_DIGESTS] * (compared > 0)

    def linger(self, message: bytes, longest_s: float = SHORT_GAP_S) -> None:
        if is_command(message):
            time.sleep(self.rng.choice([0, 1 / 3, 1]) * longest_s)

    def on_message(self, message: bytes) -> None:
        self.linger(message, self.plan.linger_s)
        if self.plan.rests_early and b'"blockdev-mirror"' in message and not self.plan.is_paused:
            self.domain.rest()
        if self.plan.moment in QMP and f'"{self.plan.moment}"'.encode() in message and not self.reached.is_set():
            self.calls_to_skip -= 1
            if self.calls_to_skip < 0:
                self.reached.set()
                self.struck.wait()

    def on_call(self, procedure: int) -> None:
        if procedure == SUSPEND and self.plan.moment == BEFORE_THE_PAUSE:
            self.reached.set()
            self.struck.wait()
        if procedure == SUSPEND and self.plan.ends_in_power_cut and not self.plan.is_paused:
            if self.plan.stalls_last_writes:
                self.destination.stall_writes()
            self.domain.rest()
        if procedure == SUSPEND:
            with self.pause_lock:
                self.is_pausing = True
        super().on_call(procedure)

    def await_share(self, caller: subprocess.Popen[str], most: float = 0.5) -> bool:
        """Waits until some of the data has gone. It compresses to about a half."""
        goal = self.sent_before + self.rng.uniform(0.02, most) * self.domain.data_bytes()
        return self.sees(caller, lambda: self.source.sent_bytes() > goal or self.is_paused_on(self.source) > self.plan.is_paused)

    def await_moment(self, caller: subprocess.Popen[str]) -> None:
        self.source.slow(self.plan.mbit)
        if self.plan.moment == IN_THE_SEED:
            self.was_on_time = self.await_share(caller)
        else:
            super().await_moment(caller)

    def strike(self, kind: str, side: str) -> None:
        host, domain = self.hosts[side], self.domain
        match kind:
            case "cut":
                host.cut()
            case "stop QEMU":
                if pid := host.qemu(self.name):
                    os.kill(pid, signal.SIGSTOP)
                    self.stopped.append(pid)
                    time.sleep(0.2)
            case "failing writes":
                # Only while the move stands still before its pause, or the guest itself could meet them.
                if self.reached.is_set() and CALLS["Finish"] not in self.calls_seen | {CALLS.get(self.plan.moment)} and self.destination not in self.dark:
                    self.destination.fail_writes(0.3)
            case "reset connections":
                host.sh("ss -K state connected '( sport = :7402 or dport = :7402 )'")
            case "tenant restart":
                super().strike("virsh destroy", side)
                if side in self.outcome.killed:
                    super().strike("virsh start", side)
            case "another writer":
                with self.pause_lock:
                    runs = self.source not in self.dark and self.source.qemu(self.name) and not self.is_paused_on(self.source)
                    if runs and not self.is_pausing and (disks := [disk for disk in domain.local if disk.format == "raw"]):
                        domain.write_beside_qemu(self.rng.choice(disks))
            case "tenant resize":
                if self.resized is None and (disks := [it for it in domain.local if it.is_resizable]):
                    self.resized = self.rng.choice(disks)
                    self.begin(kind, host.spawn(f"virsh -q {domain.resize_command(self.resized)}"))
            case "tenant backup":
                self.begin(kind, host.spawn(f"sh -c 'virsh -q {domain.backup_command(domain.local[0])} && virsh -q domjobabort {self.name}'"))
            case _:
                super().strike(kind, side)

    def mend(self) -> None:
        if self.stopped:
            time.sleep(self.rng.choice([0.3, 1, 3]))
        for pid in self.stopped:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        if "cut" in self.kinds:
            time.sleep(self.rng.choice([0.3, 1, 4, 12]))
            for host in self.hosts.values():
                if host not in self.dark:
                    host.cut(False)
        super().mend()
        # A source that is cut off holds its copy until it hears from the destination.
        if "cut" in self.kinds:
            wait(lambda: self.has_let_go() or time.sleep(0.2), 30)

    def has_let_go(self) -> bool:
        # ARP may still take the host for gone.
        with suppress(OSError):
            return "held" not in self.states(self.source)
        return False

    def await_end(self, caller: subprocess.Popen[str]) -> None:
        super().await_end(caller)
        for host in self.hosts.values():
            host.on_message = host.on_call = lambda _: None
        self.destination.slow_writes(False)
        if any(kind == "tenant resize" and command.returncode == 0 for kind, command in self.commands):
            self.domain.note_resize(self.resized)

    def restart(self, ending: str) -> None:
        """A guest that lives goes on in the same QEMU, whose bitmaps the next move may use."""
        domain = self.domain
        if ending == "died":
            super().restart(ending)
            domain.may_have_arrived = True
            # The old disks of a guest that was lost may be all that its owner has.
            if domain.host is self.destination and not self.outcome.said_success:
                domain.precious |= digests([path for path in self.source.path(IMAGES).glob(f"{self.name}-*.decant-old-*")])
        elif self.plan.ends_in_power_cut and ending == "moved":
            self.kinds.add("a power cut after the move")
            self.cut_power("destination")
            self.destination.boot(agent=False, proxy=False)
            self.destination.revive()
            super().restart("died")
        else:
            domain.host.virsh(f"resume {self.name}", check=False)
            domain.scan()
            # A destination that loses power as the guest arrives keeps the whole copy, under its real name.
            domain.may_have_arrived = ending == "stayed" and (domain.may_have_arrived or self.destination in self.dark)
            if not wait(lambda: not domain.leaks() + domain.stray_files() or time.sleep(0.3), 40):
                raise Violation(f"the move has left {', '.join(domain.leaks() + domain.stray_files())}")
            if self.plan.ends_in_restart:
                self.kinds.add("a restart after the move")
                domain.scan_after_restart()
        domain.judge_precious()
        if ending == "moved" and not REUSES_OLD_DISKS:
            domain.keep_old_disks()

    def check_state_files(self) -> None:
        """It has no variables, and no TPM."""

    def clear_up(self) -> None:
        """The files that were set aside stay."""
