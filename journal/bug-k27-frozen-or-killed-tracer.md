# K27. A tracer that is frozen or killed can stop a thread, or lose a signal

**Showed.** From the code, in three ways. An agent that freezes in an injection keeps one thread of QEMU stopped until it thaws or dies. If cgroup v1 freezes the throttle's tracer in a slice, the vCPUs stay stopped until the thaw.
If that tracer is killed between `waitpid` and `PTRACE_DETACH`, a signal that a vCPU was about to take is lost.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** The agent itself traces in an injection, with no watchdog. The throttle's watchdog is a `SIGKILL`, which that freezer holds back. Its tracer collects each stop, where an injection only peeks.

**Fix.** The throttle's tracer only peeks too (`WNOWAIT`), so no signal is lost. And if the agent is in a cgroup of v1's freezer, it moves the tracer to the top of that hierarchy, which is never frozen without the guests.

**Cost.** On such a host a throttle takes some milliseconds longer to start.

**Test.** `a_tracer_that_is_killed_at_the_end_of_a_slice_loses_no_signal` and `a_guest_runs_on_while_cgroup_v1_freezes_its_agent` in `vmm/tests/attach/throttle.rs`.

**Left open at first.** The freeze in an injection, for which no fix was built. `known_issue_k27_…` in `memory/tests/process/inject.rs` shows it.
Only a tracer's death frees its thread, and `SIGKILL` takes the whole process. So an injection would need a process of its own with a watchdog, which on a stalled host fails moves that now succeed.
The thread is normally QEMU's `call_rcu`: the guest runs on, and only an unplug waits.
An agent that may not move its tracer logs that, and its guest can still be frozen with it. `known_issue_k27_…` in `vmm/tests/attach/throttle.rs` shows that, with the hierarchy mounted read-only.

**Second reader.** No fault found. The tracer was killed at random 1,500 times under 44,000 signals, and none was lost; the old tracer lost none that way either, so only the test shows the bug.
In 150 runs its process got `SIGKILL`, `SIGTERM` or `SIGSTOP` in mid-slice. The tracer never spun, and left no thread stopped.

**Second reader, of the v1 freezer.** No fault found. Its test fails without the move, and passed 5 times side by side at a load of 200. The rest was only read.

**Two tests that could fail by chance,** though neither was seen to. The freezer's gave a tracer 300 looks to end its slice, in an emulated machine that can stall for longer. It now fails when a vCPU stays stopped by a tracer that is in the frozen cgroup,
or after 60 s. In the signal's test the watchdog could kill the tracer before the signal was sent, after a stall of 250 ms; it is no longer armed there. Each still fails without its fix.

**Second reader, of those tests.** They and the open one passed 5 runs of 5 on a busy machine. The open one runs the freezer's code without the move, so that can fail. The signal's test was not run without its fix.
A nested machine bore 1,990 freezes and thaws with its CPUs busy.

## Fixed: the agent traces nothing

An injection is made by a child, `decant-inject`, in the guards' cgroup (`memory/src/inject/injector.rs`). It finishes though its agent is frozen. If it is stopped too, a timer of the kernel's kills it after 12 s,
and a kill at any step does no harm. It dies with its agent, since it could otherwise race with the next agent's. The cost is one more process for each end of a move, before precopy, and a host that stalls for 12 s just then fails that move.

An agent that cannot move a tracer out of v1's freezer now starts none, where it used to warn. It then neither throttles nor injects, and says what to mount.

**Tests.** `an_agent_that_freezes_in_an_injection_keeps_no_thread_stopped`, and `a_guest_is_not_throttled_by_an_agent_that_may_not_move_its_tracer_out_of_the_freezer`.
