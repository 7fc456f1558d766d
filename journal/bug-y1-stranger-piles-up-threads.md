# Y1. A stranger with no certificate shut an agent's peers out, and aborted it

**Showed.** Two threads that connected to the stream port and reset gave the agent 10,000 threads in 6 s. Moves failed, a guest in postcopy was killed
because its source could not get back in, and with a limit on threads the next move aborted the agent (`checks/findings/wire/y1-*.sh`).

**Found by** the reviewer of the wire, in the review of 1d217ea.

**Cause.** Each connection gets a thread. Eviction closed a connection and stopped counting it, but its thread stayed until it had run. And each thread first read
the five files of the certificate directory under one lock, which was slower than the accept loop. True peers, and the host's own dials, queued at that lock too.

**Fix.** A connection counts until its thread is done with it, and the listener waits while 576 do. No file is read for a connection that has sent nothing, and the files are read
before the lock is taken. Under the same flood the agent now has about 50 threads.
Addresses that have never authenticated, and have each made 64 attempts, share 100 handshakes a second, of which they can save 2,048. Their other connections are closed with no thread.

**Cost.** Pending connections can take 1,410 descriptors; the 1,280 of before was no true bound. While the listener waits, new connections stay in the kernel's queue.
A peer that shares its address with a flood, and has not authenticated since the agent started, is rationed with it.

**Test.** `y1_a_stranger_that_keeps_connecting_…`, `strangers_whose_threads_cannot_end_…` and `a_stranger_that_sends_nothing_…` in `crates/engine/tests/engine/crowds.rs`;
`a_connection_does_not_wait_while_another_reads_the_files` in `crates/trust/tests/handshake.rs`.

**Second reader.** The three reproductions passed five times. But a stranger that kept its connections open, and sent ClientHellos or single bytes, still killed the guest in postcopy, 2 of 2: a busy host started only about 1,000 threads a second, so the kernel's queue filled and dropped the source's SYNs. With the ration both runs complete, under up to 16,000 connections a second.
