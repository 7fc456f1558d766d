"""A move in which the guest or its tenant does something ordinary. Every call of decant's to either libvirtd waits meanwhile."""

import hashlib
import json
import random
import re
import subprocess
import threading
import time
from collections import Counter

from domain import IMAGES, Domain, digests
from hosts import Host
from judge import Effect, Violation, judge_bystanders, judge_effect, judge_kept
from move import CALLS, Move, Plan
from rig import say, wait

BEGIN, SUSPEND = 302, 34
# A step lasts from the call of its name until the next step. The guest's pause may also be libvirt's doing.
STARTS = {BEGIN: "Begin", SUSPEND: "the pause"} | {procedure: name for name, procedure in CALLS.items()}
STEPS = ["the order", "Begin", "Prepare", "the copy", "the pause", "Finish", "Resume", "the first write there", "Confirm", "the end"]
CHANGES_IMAGES = ["online commit", "offline commit", "commit on the destination", "internal snapshot", "external snapshot"]
# In a "pending reboot", `virsh reboot` comes before the move, and only the guest's power-off at the step.
EVENTS = ["restart", "reboot", "pending reboot", "panic", "reset", "power-off", *CHANGES_IMAGES]
# What the guest prints as it obeys. The first letter is the order.
ORDERS = {"reboot": "off", "pending reboot": "off", "power-off": "off", "panic": "panic", "reset": "reset"}
COPY_MBIT, HOLDING_MBIT = 40, 6
# The calls in each step of the last move by each way that went through it. An event is aimed at any one of them.
LENGTHS: dict[tuple[str, str], int] = {}


class TenantMove(Move):
    def __init__(self, domain: Domain, destination: Host, plan: Plan, rng: random.Random) -> None:
        super().__init__(domain, destination, plan, rng)
        self.event, self.kinds = plan.event, {plan.event}
        self.step, self.calls, self.lock = "the order", Counter(), threading.Lock()
        # A step's first calls do the most, and its later ones poll.
        self.calls_to_skip = int(rng.random() ** 2 * LENGTHS.get((plan.way, plan.moment), 10))
        self.has_metadata, self.lingers = rng.random() < 0.5, rng.random() < 0.5
        self.heard = {word: self.times_said(word) for word in ("stopping", *ORDERS.values())}
        self.tenant = threading.Thread(target=self.act)
        self.host, self.was_paused = self.source, False
        self.accepted: set[str] = set()
        self.made: set[str] = set()
        self.updated_base: dict[str, str] = {}

    def prepare(self) -> str:
        order = super().prepare()
        if self.event == "pending reboot":
            self.command("reboot", f"virsh reboot {self.name}")
            wait(lambda: self.has_said("stopping"), 60, "the guest to see its power button")
        return order

    def on_call(self, procedure: int) -> None:
        with self.lock:
            begins = "the pause" if self.step == "Prepare" and self.is_paused_on(self.source) else self.step
            # Before Finish, a Confirm only ends the job of an earlier Begin.
            is_start = procedure in STARTS and (procedure != CALLS["Confirm"] or CALLS["Finish"] in self.calls_seen)
            step = max(STARTS[procedure] if is_start else self.step, begins, key=STEPS.index)
            if step != self.step and not self.reached.is_set():
                LENGTHS[self.plan.way, self.step] = self.calls[self.step]
            # The first call of a later step is the last chance to act in a step that was shorter than foreseen.
            is_last = self.step == self.plan.moment != step
            self.step = step
            self.calls[step] += 1
            if is_last or (step == self.plan.moment and self.calls[step] > self.calls_to_skip):
                self.reached.set()
        if self.reached.is_set():
            self.struck.wait()
        self.calls_seen.add(procedure)

    def await_moment(self, caller: subprocess.Popen[str]) -> None:
        if self.plan.moment == "the copy":
            self.source.slow(COPY_MBIT)
            self.sees(caller, lambda: self.is_paused_on(self.destination))
            time.sleep(self.rng.uniform(0.3, 3))
            self.was_on_time = caller.poll() is None
        elif self.plan.moment == "the first write there":
            super().await_moment(caller)
        else:
            self.was_on_time = self.sees(caller, self.reached.is_set)
        self.reached.set()
        # Pages flow without any call.
        self.source.slow(HOLDING_MBIT)

    def disturb(self) -> None:
        has_left = CALLS["Finish"] in self.calls_seen and self.destination.qemu(self.name)
        self.host = self.destination if has_left else self.source
        self.was_paused = self.is_paused_on(self.host)
        has_job = "None" not in self.host.virsh(f"domjobinfo {self.name}", check=False)
        say(f"    call {self.calls[self.step]} of {self.step}: on {self.host.name}, which has it {self.host.state(self.name)}{', under a job' * has_job}")
        self.tenant.start()
        # A command that waits for the move's job cannot end before the move goes on.
        waits = has_job and self.event in ("reboot", "online commit", "internal snapshot", "external snapshot")
        self.tenant.join(1.5 if waits else 12 if has_job else 60)

    def command(self, name: str, words: str, host: Host | None = None) -> bool:
        process = (host or self.host).spawn(f"timeout 120 {words}")
        said = process.communicate()[0].strip()
        say(f"    {name} -> {process.returncode} {said[-200:]!r}")
        if process.returncode == 0:
            self.accepted.add(name)
        return process.returncode == 0

    def act(self) -> None:
        name, overlay, base = self.name, self.domain.disks["vdc"], self.domain.base_path
        snapshot = f"virsh snapshot-create-as {name} kept --atomic {'' if self.has_metadata else '--no-metadata'}"
        match self.event:
            case "restart" | "offline commit":
                if self.command("destroy", f"virsh destroy {name} --graceful"):
                    if self.event == "offline commit":
                        self.command("commit", f"qemu-img commit {overlay}")
                    self.command("start", f"virsh start {name}")
            case "reboot":
                if self.command("reboot", f"virsh reboot {name}") and not self.lingers and wait(lambda: self.has_said("stopping"), 5):
                    self.order_guest(self.host)
            case "online commit":
                if self.command("commit", f"virsh blockcommit {name} vdc --active --pivot --wait"):
                    self.made = {f"vdc in {base}"}
            case "commit on the destination":
                update = f"{IMAGES}/{name}-update.qcow2"
                script = f"qemu-img create -q -f qcow2 -F qcow2 -b {base} {update} && qemu-io -c \"write -q -P 0x11 14M 4M\" {update} && qemu-img commit {update}"
                if self.command("commit", f"sh -c '{script}'", self.destination):
                    self.updated_base = digests([self.destination.path(base)])
            case "internal snapshot":
                if self.command("snapshot", snapshot):
                    self.made = {f"a snapshot in {disk}" for disk in self.domain.disks}
            case "external snapshot":
                if self.command("snapshot", f"{snapshot} --disk-only"):
                    self.made = {self.layer(self.host, path) for path in self.domain.disks.values()}
            case _:
                self.order_guest(self.host)
        if "snapshot" in self.accepted and self.has_metadata:
            self.made.add("libvirt's record of the snapshot")

    def times_said(self, word: str) -> int:
        return len(re.findall(rf"^{word}$", self.domain.console.read_text(), re.MULTILINE))

    def has_said(self, word: str) -> bool:
        return self.times_said(word) > self.heard[word]

    def order_guest(self, host: Host) -> None:
        """A guest that is paused obeys when it next runs, unless its devices were saved already."""
        word = ORDERS[self.event]
        if self.command("order", f"virsh qemu-monitor-command {self.name} --hmp 'o /b 0x3ff {ord(word[0])}'", host):
            # libvirt then has a moment to hear of it, and to do what the move's job lets it.
            wait(lambda: self.is_paused_on(host) or self.has_said(word), 10)
            time.sleep(0.5)

    def await_end(self, caller: subprocess.Popen[str]) -> None:
        self.tenant.join()
        super().await_end(caller)

    def judge_ending(self) -> str:
        domain, is_destroyed = self.domain, "destroy" in self.accepted
        has_order = self.event in ORDERS and (self.event != "reboot" or "reboot" in self.accepted)
        if has_order:
            self.deliver_order()
        due_boots = int("start" in self.accepted or (has_order and self.event != "power-off"))
        is_due_to_run = bool(due_boots) or not (is_destroyed or has_order)
        other_copy = ("destination" if self.host is self.source else "source") * (is_destroyed and self.was_paused)
        if is_destroyed and not due_boots and self.plan.moment in ("the order", "Begin", "the copy") and not self.was_paused and self.step != "the pause":
            raise Violation("a domain that was destroyed long before its pause cannot be started again")
        if self.outcome.was_held and not (is_destroyed and self.host is self.destination):
            raise Violation("the source's copy is held, though the destination can say whether the guest ran")
        wait(lambda: domain.read_console().boots >= self.boots + due_boots or not self.alive_on(), 60)
        if not is_due_to_run and not other_copy:
            wait(lambda: not self.alive_on(), 40)
        effect = Effect(due_boots, is_due_to_run, domain.read_console().boots - self.boots, self.alive_on(), self.outcome.said_success, other_copy)
        ending = judge_effect(f"the {self.event}", effect)
        if ending != "died":
            domain.host = self.hosts[effect.alive_on[0]]
            domain.await_writes()
        self.kinds.add(f"{self.event}, {'done' if self.accepted - {'destroy'} else 'refused'}")
        return ending

    def deliver_order(self) -> None:
        """Orders a guest that lingers in its reboot, or whose first order came after its devices were saved."""
        word = ORDERS[self.event]
        if "reboot" in self.event and not wait(lambda: self.has_said("stopping"), 30):
            raise Violation("`virsh reboot` was accepted, and the guest never saw its power button")
        if not wait(lambda: self.has_said(word), 2):
            for side in self.alive_on():
                self.order_guest(self.hosts[side])
            if not wait(lambda: self.has_said(word), 30):
                raise Violation("the guest has stopped before its event")

    def restart(self, ending: str) -> None:
        super().restart(ending)
        judge_bystanders(self.updated_base, digests([self.destination.path(self.domain.base_path)]))
        if self.made:
            judge_kept(f"the {self.event}", self.made, self.inventory())

    def layer(self, host: Host, path: str) -> str:
        """Names an image by what a guest would read from it."""
        flat = host.path(f"/run/{self.name}.flat")
        host.sh(f"qemu-img convert -U -O raw {path} /run/{flat.name}", check=False)
        digest = hashlib.sha1(flat.read_bytes()).hexdigest() if flat.exists() else "nothing"
        flat.unlink(missing_ok=True)
        return f"{path} with {digest}"

    def inventory(self) -> set[str]:
        """The images, layers and snapshots that the domain has on its host."""
        home, found = self.domain.host, set()
        for disk, top in (line.split() for line in home.virsh(f"domblklist {self.name}").splitlines()):
            chain = json.loads(home.sh(f"qemu-img info -U --backing-chain --output=json {top}"))
            found |= {f"{disk} in {top}", *(self.layer(home, image["filename"]) for image in chain[1:])}
            if any(snapshot["name"] == "kept" for snapshot in chain[0].get("snapshots", [])):
                found.add(f"a snapshot in {disk}")
        if "kept" in home.virsh(f"snapshot-list {self.name} --name").split():
            found.add("libvirt's record of the snapshot")
        return found
