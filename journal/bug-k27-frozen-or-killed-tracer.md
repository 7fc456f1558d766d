# K27. A tracer that is frozen or killed can stop a thread, or lose a signal

**Showed.** From the code, in three ways. An agent that freezes in an injection keeps one thread of QEMU stopped until it thaws or dies. If cgroup v1 freezes the throttle's tracer in a slice, the vCPUs stay stopped until the thaw.
If that tracer is killed between `waitpid` and `PTRACE_DETACH`, a signal that a vCPU was about to take is lost.

**Cause.** The agent itself traces in an injection, with no watchdog. The throttle's watchdog is a `SIGKILL`, which that freezer holds back. Its tracer collects each stop, where an injection only peeks.

**Test.** `known_issue_k27_…` in `memory/tests/process/inject.rs` shows the first. The other two were never seen, and have no test.

**Still open.** No fix was tried. The throttle's tracer needs `WNOWAIT`, and a place outside the agent's freezer. An injection needs a process of its own.
