# H2. One hung write, and a move froze the whole guest

**Showed.** A guest that ran on with a hung write stood still from the move's pause until the storage returned. With Linux AIO a hung read did the same in precopy.

**Found by** the reviewer of the host's side, in the review of 1d217ea; also by the audit of known issues.

**Cause.** QEMU's pause and its drain wait for every request with the big lock held. The move looked only for reads, and only in `/proc`.

**Fix.** Once, when precopy ends, the move waits for the writes and flushes in flight while the guest runs, and fails after 10 s. Before each drain it waits until every virtqueue of a disk has been idle, or has completed as many requests as it had.

**Cost.** The switchover may wait for one flush. With Linux AIO or io_uring, each drain takes a monitor command for each virtqueue.

**Test.** `a_hung_flush_is_waited_for_before_the_pause_while_qemu_runs_on`, `a_hung_request_to_linux_aio_is_waited_for_without_a_drain`, and `host/h11-reader-freezes-writer.sh` for the engine's call.

**Still open.** With Linux AIO or io_uring, one request that hangs while others on its queue complete is not seen (`known_issue_h2_…` in `vmm/src/qemu/virtqueues.rs`), nor is one on SATA or IDE: QEMU shows no more. Nor is a request that begins to hang after the check (`known_issue_h2_…`). The fallback is checked only as it starts, and only in `/proc`, since QEMU decides when to pause.

No fix is possible from outside a stock QEMU that opens its images itself, as a domain's does. The pause itself must flush the disks once the vCPUs have stopped, so there is always a request that begins after any check, and holding the guest's own requests back would not help.
QEMU waits for it with its big lock held, which a vCPU needs in order to start, and so does every monitor command but four: in 10.0, `query-qmp-schema` allows only `migrate-recover`, `migrate-pause`, `yank` and `query-yank` out of band, and none of them ends a request to a file.
The guest runs again when the storage answers.

Serving the disks over NBD from another process was tried by hand on QEMU 10.0, with a write held back in the server. `yank` did end the hung `stop`, and `cont` worked. But the write failed with `EIO`, where it would only have waited.
The node never reconnected, in spite of `reconnect-delay`, so every later write failed too. And once a new node had written the same block and had its answer, the abandoned write landed on top of it.
So that turns a stall into I/O errors or a lost write, unless the server holds each later request back until the hung one has ended. Every request of every guest would also cross a socket, and no libvirt domain would gain. It was not built.

**Second reader.** The tests were read and rerun under load, and pass. No new attack was run. The argument that no fix is possible was read later: it holds only for images that QEMU opens itself, and now says so.

**The freeze in precopy** under Linux AIO is that of the engine's own drain. Sending such domains by QEMU's stream would only put it off to the pause, which waits for the same request, so they stay with the engine.
`libvirt/disturbed-disk.sh hung` shows the freeze in a whole move, and is expected to fail.
