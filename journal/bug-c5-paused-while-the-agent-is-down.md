# C5. The guest stayed paused while the source's agent was down

**Showed.** The agent died between the pause and the commit, and was down for 20 s. So was the guest. That window is milliseconds as a rule, and up to 10 s with postcopy forbidden.
systemd restarts an agent that crashed, but not one that was stopped, is frozen, or cannot start.

**Cause.** Only an agent resumed a guest, and the limit on the pause was its own timer.

**Fix.** Each outgoing move has a *guard*: a process of the same binary, which gets a heartbeat from the move's runner (`engine/src/guard.rs`). When the agent dies, or misses 2 s of heartbeats in the pause,
the guard changes the marker on the RAM file to `Stayed`, and resumes the guest as a new agent would. Three things keep that safe:

- The guard's change and the commit are each a compare-and-swap on the marker, under an `flock` that nobody waits for. An agent that loses forgets its commit, of which it has told nobody.
- The guard is killed before its move gives the guest back, and a new agent kills the last one's first. So it cannot act in a later move.
- A frozen agent keeps the VMM's one connection, or libvirt's job. The guard takes a copy of that socket and shuts it down, so the VMM still sees one agent after another.

Killing a frozen agent would have been simpler. But without a supervisor that loses every VM that it has in postcopy.

**Cost.** A process for each outgoing move, which fails before its pause if that cannot start or dies. The commit takes six more system calls, and fails if the RAM file cannot be opened, locked and marked.
An agent that stands still for 2 s in the pause now fails the move.

**Test.** The model check has the guard, a stall at each step, and four deliberate bugs that it must find. `c5_…` in `agent/tests/guard`; `core/dead-agent-in-pause.sh`; and with `KILL` and `STOP`,
`host/c5-agent-stays-down.sh` for a sandboxed QEMU, and `libvirt/agent-stays-down.sh` at each call that stops or resumes a domain.

**Limits.** It takes one failure, not two: a guard that is killed or frozen with its agent, as by `systemctl kill` or `systemctl freeze`, leaves the guest to the next agent. A later agent has no guard for a move that it recovers, and resumes the guest as it starts.
libvirt's own migration has no guard, since it goes on without the source's agent.
