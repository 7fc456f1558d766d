# CA4. A move by QEMU's stream fails if its pause lasts over 30 s

**Found by** the tester of [the change that dropped postcopy](no-postcopy-when-passed-on.md), which did not cause it.

**Showed.** Nova forced a move whose rest took 50 s. The guest stood for 30 s, and the call failed with "sent nothing for 30s", on a sound link.

**Cause.** Progress was read from QEMU, which answers nothing in its pause.

**Fix.** Bytes that the relay has delivered are progress too. A stream that does stall still ends after 30 s, as in [CN7](bug-cn7-stream-stalls-in-its-pause.md).

**Still open,** with no attempt, where `fallback_migrate_uri` takes the stream round the relay, and the downtime limit allows such a pause. The guest stays. The proxy's callers always have the relay.
`TCP_INFO` of QEMU's own sockets could give the count there.

**Tests.** `proxy/long-forced-stream.py`, and `a_stream_that_gives_no_figures_is_idle_only_while_its_relay_delivers_nothing`. `libvirt/long-pause-unrelayed.sh` is expected to fail.

**Ended** with [`fallback_migrate_uri`](one-release-back.md), and its test with it.

**Open again.** An outside run of every old script found `proxy/long-forced-stream.py` failing, and it then failed in 3 of 4 runs. After a pause of about 50 s the call fails with "the connection to libvirtd was lost: Broken pipe", and the guest stays.
The cause is inferred from the logs. A command of the agent's waits for QEMU's monitor throughout the pause, and a connection to libvirtd closes after 40 s, which is `DEFAULT_TIMEOUT`. The move fails once the stream has ended. No fix has been tried yet, and that script is expected to fail.
