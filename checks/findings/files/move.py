"""One move of a domain: its order, its faults, their mending, and the start from its definition that follows."""

import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from domain import IMAGES, SHARED, Domain, digests
from hosts import DECANT, Host, spawn
from judge import (
    REFUSED,
    Outcome,
    Violation,
    judge_bystanders,
    judge_call,
    judge_outcome,
    judge_requests,
    judge_state_files,
)
from rig import CONFIRM, FINISH, RESUME, W, say, sh, wait

PREPARE = 303
# A fault strikes some calls after one of these calls to libvirt, or when the hosts show one of the other moments.
CALLS = {"Prepare": PREPARE, "Finish": FINISH, "Resume": RESUME, "Confirm": CONFIRM}
SIGHTS = ["the copy", "the pause", "the first write there", "the end"]
COMMANDS = {
    "suspend": "suspend {name}",
    "resume": "resume {name}",
    "start": "start {name}",
    "destroy": "destroy {name}",
    "managedsave": "managedsave {name}",
    "domjobabort": "domjobabort {name}",
    "desc": "desc {name} --config edited",
    "snapshot": "snapshot-create-as {name} later --disk-only --no-metadata --atomic",
    "checkpoint": "{checkpoint}",
    "domstats": "'domstats {name}; dumpxml {name}; domblkinfo {name} --all'",
}
LINK_MBIT, POSTCOPY_MBIT = 800, 60


@dataclass
class Plan:
    way: str
    is_paused: bool
    wants_postcopy: bool
    moment: str
    # Each is a kind, and "source" or "destination".
    faults: list[tuple[str, str]]
    # What the proxy's caller adds to its call.
    option: str = ""
    # One of tenant.py's, in place of faults.
    event: str = ""


class Move:
    # Seconds for which state files may linger. A run that has failed for them need not wait again.
    patience = 30

    def __init__(self, domain: Domain, destination: Host, plan: Plan, rng: random.Random) -> None:
        self.domain, self.plan, self.rng, self.name = domain, plan, rng, domain.name
        self.source, self.destination = domain.host, destination
        self.hosts = {"source": self.source, "destination": destination}
        self.outcome = Outcome(said_success=False, alive_on=[])
        self.kinds = {kind for kind, _ in plan.faults}
        self.boots, self.printed = domain.read_console().boots, domain.printed_on(destination)
        self.reached, self.struck = threading.Event(), threading.Event()
        self.calls_seen: set[int] = set()
        self.calls_to_skip = rng.choice([0, 0, 1, 2, 3, 5, 8, 13, 21])
        self.commands: list[tuple[str, subprocess.Popen[str]]] = []
        self.dark: list[Host] = []
        self.namesakes_files: list[Path] = []
        self.was_on_time = self.is_called_stale = self.is_resume_asked = self.was_cut_at_resume = False
        self.destination_may_call = threading.Event()
        self.destination_may_call.set()
        self.said = ""

    def run(self, bystanders: dict[str, str]) -> str:
        """Gives how it ended, or raises a Violation."""
        order = self.prepare()
        bystanders = bystanders | digests(self.namesakes_files)
        for host in self.hosts.values():
            host.slow(LINK_MBIT)
            host.sync()
        self.source.on_call, self.destination.on_call = self.on_call, self.on_destinations_call
        caller = self.source.spawn(order) if self.source.has_proxy else spawn(order)
        self.await_moment(caller)
        self.disturb()
        self.struck.set()
        self.mend()
        self.await_end(caller)
        ending = self.judge_ending()
        judge_bystanders(bystanders, digests([Path(it) for it in bystanders]))
        self.restart(ending)
        judge_bystanders(bystanders, digests([Path(it) for it in bystanders]))
        # A guest that has died may have its only variables or keys in a saved file.
        if ending != "died":
            self.check_state_files()
        self.clear_up()
        return ending

    def disturb(self) -> None:
        self.outcome.was_disturbed = self.was_on_time or bool(self.namesakes_files) or self.plan.option == REFUSED
        for kind, side in self.plan.faults:
            if self.hosts[side] not in self.dark:
                self.strike(kind, side)

    def judge_ending(self) -> str:
        was_resumed = bool(self.kinds & {"virsh resume", "virsh managedsave", "virsh start"}) or self.domain.read_console().boots > self.boots
        judge_call(self.plan.option, self.outcome.said_success, self.has_run_there() and not was_resumed, PREPARE in self.calls_seen)
        self.find_guest()
        return judge_outcome(self.outcome)

    def check_state_files(self) -> None:
        domain = self.domain
        other = self.source if domain.host is self.destination else self.destination

        def elsewhere() -> list[str]:
            return [path for path in domain.state_files(other) if other.path(path) not in self.namesakes_files]

        # An agent that has restarted may first have to ask how the move ended.
        if not wait(lambda: not elsewhere() or time.sleep(0.5), Move.patience):
            Move.patience = 0
        # swtpm makes each of its writes in a new file beside its state.
        at_home = [path for path in domain.state_files(domain.host) if Path(path).name != "TMP2-00.permall"]
        judge_state_files(at_home, elsewhere(), {domain.variables, domain.tpm})

    def prepare(self) -> str:
        """Gives the command that orders the move."""
        if self.plan.is_paused:
            self.source.virsh(f"suspend {self.name}")
        state = "paused" if self.plan.is_paused else "running"
        wait(lambda: self.states(self.source) == [state], 60, f"the agent to see that the guest is {state}")
        if "a bystander at its path" in self.kinds:
            self.define_namesake()
        if not self.source.has_proxy:
            wait(lambda: any({self.name, self.source.name, state} <= set(it.split()) for it in sh(f"{DECANT} vm list").splitlines()), 60, "the controller to list it")
            return f"{DECANT} vm migrate {self.name} --to {self.destination.name} --postcopy {'force' if self.plan.wants_postcopy else 'never'}"
        # As Nova does, the caller makes the images that its disks are copied into.
        is_layered = "backing file" in self.source.sh(f"qemu-img info -U {self.domain.disks['vdc']}") and self.rng.random() < 0.7
        for disk in "vda", "vdc":
            if self.destination.path(self.domain.disks[disk]) not in self.namesakes_files:
                self.domain.create_image(self.destination, disk, is_layered)
        options = f"--copy-storage-{'inc' if is_layered else 'all'} --migrate-disks vda,vdc {self.plan.option.format(name=self.name)}"
        if self.plan.wants_postcopy:
            options += " --postcopy --postcopy-after-precopy"
        proxy = "qemu+unix:///system?socket=/run/decant/libvirt-sock"
        return f"virsh -q -c {proxy} migrate --live --p2p --persistent --undefinesource {options} {self.name} qemu+tcp://{self.destination.name}/system"

    def define_namesake(self) -> None:
        """Gives the destination a domain that is shut off, and whose disk is at the path of one of the guest's local files."""
        paths = [self.domain.disks["vda"], self.domain.disks["vdc"]] + [self.domain.variables] * self.domain.has_state
        path = self.rng.choice([it for it in paths if not it.startswith(SHARED)])
        kind, size = "qcow2" if path.endswith("qcow2") else "raw", "18M" if path.startswith(IMAGES) else "256K"
        self.destination.sh(f"qemu-img create -f {kind} {path} {size} && qemu-io -f {kind} -c 'write -P 0x3c 0 128K' {path}")
        Path(SHARED, "namesake.xml").write_text(f"""<domain type='qemu'><name>namesake</name><memory>65536</memory><os><type arch='x86_64'>hvm</type></os>
            <devices><disk type='file'><driver type='{kind}'/><source file='{path}'/><target dev='vda'/></disk></devices></domain>""")
        self.destination.virsh(f"define {SHARED}/namesake.xml")
        self.namesakes_files = [self.destination.path(it) for it in (path, "/etc/libvirt/qemu/namesake.xml")]

    def on_call(self, procedure: int) -> None:
        if CALLS.get(self.plan.moment) in self.calls_seen | {procedure} and not self.reached.is_set():
            self.calls_to_skip -= 1
            if self.calls_to_skip < 0:
                self.reached.set()
                self.struck.wait()
        self.calls_seen.add(procedure)

    def on_destinations_call(self, procedure: int) -> None:
        self.is_resume_asked |= procedure == RESUME
        self.on_call(procedure)
        self.destination_may_call.wait()

    def has_run_there(self) -> bool:
        return self.domain.printed_on(self.destination) > self.printed

    def is_paused_on(self, host: Host) -> bool:
        with suppress(FileNotFoundError):
            return "<domstatus state='paused'" in host.path(f"/run/libvirt/qemu/{self.name}.xml").read_text()
        return False

    def sees(self, caller: subprocess.Popen[str], holds: Callable[[], bool]) -> bool:
        while not holds():
            if caller.poll() is not None:
                return False
            time.sleep(0.002)
        return True

    def await_moment(self, caller: subprocess.Popen[str]) -> None:
        """Returns at the end of the call if the moment never comes."""
        sees = partial(self.sees, caller)
        match self.plan.moment:
            case "the copy":
                sees(lambda: self.is_paused_on(self.destination))
                time.sleep(self.rng.uniform(0, 0.8))
                self.was_on_time = caller.poll() is None
            case "the pause":
                self.was_on_time = sees(lambda: self.is_paused_on(self.source) and self.is_paused_on(self.destination))
                time.sleep(self.rng.expovariate(1 / 0.03))
            case "the first write there":
                sees(lambda: self.is_paused_on(self.source))
                self.source.slow(LINK_MBIT if self.plan.is_paused else POSTCOPY_MBIT)
                self.was_on_time = sees(self.has_run_there)
            case _:
                self.was_on_time = sees(self.reached.is_set)

    def strike(self, kind: str, side: str) -> None:
        host = self.hosts[side]
        match kind.split():
            case ["cancel"] if self.source.has_proxy:
                if self.source not in self.dark:
                    self.begin(kind, self.source.spawn(f"virsh -c qemu+unix:///system?socket=/run/decant/libvirt-sock domjobabort {self.name}"))
            case ["cancel"]:
                self.begin(kind, spawn(f"{DECANT} migration cancel {self.name}"))
            case ["kill", "QEMU"]:
                if pid := host.qemu(self.name):
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                    self.note_killed(side)
            case ["kill", part]:
                host.kill(part)
            case ["power", "cut"]:
                self.cut_power(side)
            case ["full", "disk"]:
                host.fill_disk()
            case ["virsh", command]:
                words = COMMANDS[command].format(name=self.name, checkpoint=self.domain.checkpoint_command("meanwhile"))
                self.begin(kind, process := host.spawn(f"virsh -q {words} >/dev/null"))
                if command == "destroy" and process.wait() == 0:
                    self.note_killed(side)

    def begin(self, kind: str, command: subprocess.Popen[str]) -> None:
        """A command may wait for the move's job, so the move goes on without it after a moment."""
        self.commands.append((kind, command))
        with suppress(subprocess.TimeoutExpired):
            command.wait(0.7)

    def note_killed(self, side: str) -> None:
        self.outcome.killed.add(side)
        if side == "destination":
            # decant calls Finish only after the commit.
            is_sent = not self.source.qemu(self.name)
            self.outcome.was_committed = FINISH in self.calls_seen or self.has_run_there() or is_sent

    def cut_power(self, side: str) -> None:
        host = self.hosts[side]
        had_qemu = host.qemu(self.name)
        if side == "destination" and FINISH in self.calls_seen:
            # An agent syncs "it may have run" just before its Resume. With its calls held, that one still comes if it is the next.
            self.destination_may_call.clear()
            self.was_cut_at_resume = bool(wait(lambda: self.is_resume_asked, 2)) or ("virsh resume", side) in self.plan.faults
        host.power_off()
        self.destination_may_call.set()
        self.dark.append(host)
        if had_qemu or side == "destination":
            self.note_killed(side)
        # Neither QEMU nor swtpm syncs what a guest writes to its flash or its TPM. The soak does it for them, on a host where the guest has written.
        if self.domain.has_state and (side == "source" or self.has_run_there()):
            tpm = host.path(self.domain.tpm)
            sh(f"sync {host.path(self.domain.variables)} {tpm} {tpm.parent}", check=False)
        host.forget_unsynced()

    def mend(self) -> None:
        if self.kinds & {"kill agent", "kill libvirtd", "kill proxy", "power cut", "full disk"}:
            time.sleep(self.rng.choice([0, 0.5, 1, 3]))
        for host in self.hosts.values():
            if "full disk" in self.kinds:
                host.free_disk()
            if host in self.dark:
                host.boot(agent=False, proxy=False)
                if self.rng.random() < 0.5:
                    say("    virsh start, before its agent is up ->", repr(host.virsh(f"start {self.name}", check=False)[-150:]))
            host.revive()
            host.slow(None)

    def states(self, host: Host) -> list[str]:
        return [it["state"] for it in host.report()["vms"] if it["spec"]["name"] == self.name and it["state"] != "failed"]

    def is_calm(self) -> bool:
        if "held" in self.states(self.source):
            self.outcome.was_held = True
            how = f"vm resolve {self.name} --{'discard' if self.has_run_there() or self.is_called_stale else 'resume'}"
            local = f"{W}/decant {how} --local={self.source.root}/agent.toml"
            said = self.source.sh(local, check=False) if self.source.has_proxy else sh(f"{DECANT} {how}", check=False)
            say("   ", how, "->", said)
            # A guest that arrived paused has printed nothing, and belongs to its destination all the same.
            # So does one whose destination has lost power just as it was to resume it.
            self.is_called_stale |= ("is stale" in said or "may be stale" in said) and (self.plan.is_paused or self.plan.option == "--suspend" or self.was_cut_at_resume)
            time.sleep(1)
            return False
        moves = [it for host in self.hosts.values() for it in host.report()["migrations"] if it["vm"] == self.name]
        return all(it["phase"] in ("completed", "failed", "cancelled") for it in moves) and all(
            self.states(host) in ([["running"], ["paused"]] if host.qemu(self.name) else [[]]) for host in self.hosts.values()
        ) and not any(host.qemu(self.name) and "None" not in host.virsh(f"domjobinfo {self.name}", check=False) for host in self.hosts.values())

    def alive_on(self) -> list[str]:
        return [side for side, host in self.hosts.items() if host.qemu(self.name)]

    def await_end(self, caller: subprocess.Popen[str]) -> None:
        """Waits for the move's end, and does what docs/promises.md asks of an operator."""
        processes = [caller] + [it for _, it in self.commands]
        if not wait(lambda: time.sleep(0.1) or (self.is_calm() and all(it.poll() is not None for it in processes) and len(self.alive_on()) < 2), 150):
            raise Violation(f"the move does not settle: the agents say {[self.states(it) for it in self.hosts.values()]}")
        self.said, self.outcome.said_success = caller.communicate()[0].strip(), caller.returncode == 0
        for kind, command in self.commands:
            say(f"    {kind} -> {command.returncode} {command.communicate()[0].strip()[-150:]!r}")
            # A checkpoint of the destination's waiting copy dies with that QEMU.
            has_died = (kind, "destination") in self.plan.faults and "destination" in self.outcome.killed and self.alive_on() == ["source"]
            if kind == "virsh checkpoint" and command.returncode == 0 and not has_died:
                self.domain.note_checkpoint("meanwhile")

    def find_guest(self) -> None:
        for host in self.hosts.values():
            if "virsh managedsave" in self.kinds and self.name in host.virsh("list --all --with-managed-save --name").split():
                # libvirt restores a guest as it was saved, which in the move's pause is paused.
                host.virsh(f"'start {self.name}; resume {self.name}'", check=False)
        for side in self.alive_on():
            self.domain.host = self.hosts[side]
            self.await_running()
        self.outcome.alive_on = self.alive_on() if self.domain.read_console().boots == self.boots else []

    def await_running(self) -> None:
        """A guest that someone has paused is left so: it must not have to run for its files to be right."""
        host = self.domain.host
        arrives_paused = self.plan.option == "--suspend" and host is self.destination
        if (self.plan.is_paused or arrives_paused or "virsh suspend" in self.kinds) and host.state(self.name).startswith("paused"):
            return
        if "full disk" in self.kinds and "I/O error" in host.state(self.name):
            host.virsh(f"resume {self.name}", check=False)
        self.domain.await_writes()

    def restart(self, ending: str) -> None:
        domain = self.domain
        judge_requests(domain.ledger.failed, "full disk" in self.kinds)
        if ending == "died" and not domain.host.qemu(self.name):
            domain.host = self.destination if self.has_run_there() or self.is_called_stale or self.outcome.said_success else self.source
        home = domain.host
        other = self.source if home is self.destination else self.destination
        home.virsh(f"destroy {self.name} --graceful", check=False)
        domain.read_console()
        # The host with the older files is tried first. If it can start the guest, the guest must find every write there.
        if domain.start(other) and (refusal := domain.start(home)):
            if ending == "died":
                refusal = self.recover(home)
            if refusal:
                raise Violation(f"the guest cannot start from its definition: {refusal}")
        domain.ledger.failed.clear()
        domain.await_writes()
        judge_requests(domain.ledger.failed, was_disk_full=False)
        domain.check_backups(has_died=ending == "died")

    def recover(self, home: Host) -> str:
        """Starts a lost guest as docs/lost-guests.md says: a destination that lost power, and has no definition, is given the source's."""
        if home in self.dark and home is self.destination and home.state(self.name) == "undefined":
            self.define_as_kept(home)
        # A source that has lost power must first learn that the guest never ran elsewhere.
        wait(lambda: any(not self.domain.start(it) for it in self.hosts.values()), 60)
        if self.domain.host.qemu(self.name):
            return ""
        # Only the destination knew that, and has forgotten it. So the operator gives the guest back to its source.
        if home is self.source and self.destination in self.dark and (self.outcome.was_committed or FINISH in self.calls_seen):
            self.kinds.add("taken back by an operator")
            home.sh(f"{DECANT} vm resolve {self.name} --resume --local")
        return self.domain.start(home)

    def define_as_kept(self, host: Host) -> None:
        kept = [*self.source.path("/etc/libvirt/qemu").glob(f"{self.name}.xml"), *self.source.path("/var/lib/libvirt/decant/files").glob(f"{self.name}.xml.*")]
        if not kept:
            raise Violation("neither host has kept the guest's definition")
        Path(SHARED, "kept.xml").write_bytes(kept[0].read_bytes())
        host.virsh(f"define {SHARED}/kept.xml")

    def clear_up(self) -> None:
        if self.namesakes_files:
            self.destination.virsh("undefine namesake")
            self.namesakes_files[0].unlink()
        for host in self.hosts.values():
            host.sh(f"rm -rf {IMAGES}/*.decant-old-* /var/lib/libvirt/decant/files/*")
