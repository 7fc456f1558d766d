# E25. A process that exited during a TLS handshake could abort

**Showed.** A test of [E24](bug-e24-revoked-in-the-handover.md) aborted in 2 of 60 runs, after it had passed. Six tests then avoided `exit`. An agent that stops, or the lab, could have ended with `SIGABRT` in the same way.

**Found by** a test of E24's fix.

**Cause.** `exit` runs AWS-LC's destructors, which shut its generator down while other threads still run. A thread that then draws its first random number aborts the process.

**Fix.** A process that loads an identity sets an exit handler, which ends it before any library's destructor runs (`memory/src/exit.rs`). The six tests end as others do.

Building with `AWS_LC_SYS_NO_JITTER_ENTROPY` was tried first. It removes one abort, and the thread goes on to another: it waits for a lock that it holds itself.

**Cost.** AWS-LC no longer wipes its generators at exit. It never did when a daemon was killed.

**Test.** `trust/tests/exit.rs` holds a process in its destructors for half a second, while new threads draw random numbers. It aborts without the fix.

**Second reader.** The test fails without the fix. With an identity loaded, a failed test still exits with 101, and `decant` with its own code and its whole message.
From reading: on Linux AWS-LC sets no exit handler that would run before ours, and no forked child calls `exit` with it. What is left in C's `stdout` is no longer flushed, but decant prints only through Rust's.
