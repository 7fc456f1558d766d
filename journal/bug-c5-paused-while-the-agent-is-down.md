# C5. The guest stayed paused while the source's agent was down

**Showed.** The agent died between the pause and the commit, and was down for 20 s. So was the guest. That window is milliseconds as a rule, and up to 10 s with postcopy forbidden.
systemd restarts an agent that crashed, but not one that was stopped, is frozen, or cannot start.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the audit of known issues.

**Cause.** Only an agent resumed a guest, and the limit on the pause was its own timer.

**Fix.** Each outgoing move has a *guard*: a process of the same binary, which gets a heartbeat from the move's runner (`engine/src/guard.rs`). When the agent dies, or misses 2 s of heartbeats in the pause,
the guard changes the marker on the RAM file to `Stayed`, and resumes the guest as a new agent would. Four things keep that safe:

- The guard's change and the commit are each a compare-and-swap on the marker, under an `flock` that nobody waits for. An agent that loses forgets its commit, of which it has told nobody.
- The guard is killed before its move gives the guest back, and a new agent kills the last one's first. So it cannot act in a later move.
- It asks for the resume only once the VMM serves it, and if the marker is still its own then. So no request of its outlives it in the VMM's queue.
- A frozen agent keeps the VMM's one connection, or libvirt's job. The guard takes a copy of that socket and shuts it down, so the VMM still sees one agent after another.

Killing a frozen agent would have been simpler. But without a supervisor that loses every VM that it has in postcopy.

**Cost.** A process for each outgoing move, which fails before its pause if that cannot start or dies. The commit takes six more system calls, and fails if the RAM file cannot be opened, locked and marked.
An agent that stands still for 2 s in the pause now fails the move.

**Test.** The model check has the guard, a stall at each step, and four deliberate bugs that it must find. `c5_…` in `agent/tests/guard`; `core/dead-agent-in-pause.sh`; and with `KILL` and `STOP`,
`host/c5-agent-stays-down.sh` for a sandboxed QEMU, and `libvirt/agent-stays-down.sh` at each call that stops or resumes a domain.

**Still open.** It takes one failure, not two: a guard that is killed or frozen with its agent, as by `systemctl kill` or `systemctl freeze`, leaves the guest to the next agent (`known_issue_c5_…`). Any further guard could be killed as well, and QEMU has no timer of its own that ends a pause.
A later agent has no guard for a move that it recovers, and resumes the guest as it starts.
libvirt's own migration has no guard, since it goes on without the source's agent.

**Second reader.** Found three faults, each now with a `c5_a_guard_…` test that failed before its mend:

- **A second copy**, with a VMM of `kind = "process"`. If that was busy, the guard sent `resume` on a connection that had not been accepted. An agent that thawed just then got in ahead of it, and kept its own connection. The request outlived the guard, and was served when the agent died after the commit of a later move. Hence the third rule.
- An agent of an earlier release does not end the guard, which did not look at the marker again after waiting for the VMM.
- A guard that was stopped while it had the VMM's connection kept a live agent from resuming the guest. The agent now ends it.

A domain's agent was thawed, or restarted, at each of six calls of its guard, with its binary replaced: the guest was whole on the source all 24 times. Once the thawed agent wrote `Saved` over the guard's record, logged that someone had resumed the guest, and paused it again until its own resume. That is mended, as told below.
`on_commit_refused` and the changes to the model and to `agent_pid` were only read, and nothing was found.
`make try-package` passes with and without `TRY=libvirt`, and so did one run each of the independent check's `hosts` and `races-faults`, at loads of up to 163.

**Second reader,** of those mends. No further second copy was found:

- *QEMU.* A `cont` is sent only on a connection that QEMU has greeted. In 859 trials a client sent one and hung up, with the next client waiting, and QEMU stopped in half of them. It took effect before that client's first command, or never.
- *Domains.* Only the guard's Resume is sent outside a job. One was held back until a later move was in postcopy, with the source's agent dead, and the source stayed paused.
- *The agent's own resumes* were only read. One that is left in a queue is ahead of every connection that could begin a later move.
- *The proxy.* `proxy/agent-stays-down.py` kills and freezes the agent in the pause, with and without postcopy. The guest runs without it, and the caller hears that it has stayed, but only once the agent is back.
- *The false alarm.* A thawed agent could still read that its devices were saved, and then always wrote `Saved`. Only the alarm was a race. It now takes that back, and fails the save, if its job has ended. So does a move whose libvirtd dies just then. `libvirt/agent-stays-down.sh STOP` looks at the record, and failed before the mend.

**Second reader,** of the last mend. Only read. The state never leaves once `Saved` is taken back, and an agent that dies between the two writes leaves the more careful record. Nothing was found.

**Second reader, running both.** An agent was killed with `Saved` in its record, as if between those two writes. Both times the guest ran on, was whole under the next agent, and then moved.
Without the mend, `agent-stays-down.sh STOP` failed in only 3 of 5 runs, so the thawed agent does not always write `Saved`. Without `on_commit_refused`, the model check fails.

## A dead libvirtd

A domain also stayed paused until its source's libvirtd was back. QEMU's monitor is free meanwhile, so the agent or its guard now resumes the guest there, and does the rest later (`libvirt/paused-without-libvirtd.sh`).
Under a lock manager it runs without its leases until then. A libvirtd that is only frozen keeps the monitor: the same resume was run against one, and QEMU never greeted it. That is still open (`frozen`).

## A second monitor, for a frozen libvirtd

QEMU cannot be given a second QMP monitor while it runs, but its gdb stub has a human one. So a prototype started that stub by `gdbserver` (3.7 ms, and the guest runs on), raised the blocker, stopped the guest and saved its devices.
With the QMP connection held and silent, `drive_del` and `cont` by the stub's `qRcmd` then resumed the guest, and QMP got its `RESUME` event. That was QEMU 10.0 under KVM. So C5's first half is no limit: a design can end it.

It was not built, for what the same run showed. Whoever connects to the stub stops the guest and reads its RAM, and every domain's QEMU has the user that owns the socket. So it needs a socket that only root can reach, passed to QEMU as a descriptor, and rules for AppArmor and SELinux.
Every move would pay for that, and open a debugger on a tenant's guest, to shorten a pause that ends when libvirtd is thawed or restarted. The call that libvirtd had been sent would also take effect at its thaw.

## A thawed agent beside its guard

The [simulator](one-ledger-one-machine.md) found that both could undo one pause side by side. Under a lock manager each suspends and resumes the guest to renew its leases, and the agent ended the guard between those two. The guest stayed paused for good.
The guard now holds the RAM file's `flock` while it steps in. A domain's agent asks for that once it has its connection, and again before it calls the guest resumed.

## What is left is stock libvirt's too

The guard has a cgroup of its own, so one `systemctl kill` or `freeze` no longer reaches both. It takes two kills, within one pause.
In the control, `stock-faults.sh dies-in-the-pause`, one kill of libvirtd 11.3 as it sends Finish leaves the guest paused, and it is still `paused (migrating)` once libvirtd is back. decant's next agent resumes it.
A first try killed libvirtd at QEMU's `STOP` event, with all of RAM yet to send, and the guest ran 5 s later. So stock libvirt survives a kill early in the pause, and decant one kill anywhere in it.
