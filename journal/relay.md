# A relay for QEMU's own byte streams

**Problem.** QEMU's stream took 122 s for a guest that `virsh migrate --parallel` moved in 25. It needed a second set of certificates, libvirt's ports and `fallback_uri`,
and it ignored the host's `bandwidth`. Local disks needed a way for NBD with none of those faults.

## The design

Each agent joins a Unix socket of its QEMU to a connection of the move, on `stream_port` ([the wire format](../docs/wire-format.md#relayed-streams)).
The source names a service, and the destination alone knows which socket that is.

| choice | why |
| --- | --- |
| One connection for each stream | TCP then does the flow control, and a stalled disk holds up no other stream. Multiplexing would need windows of our own. |
| A broken connection ends its stream | Resuming would need a log of unacknowledged bytes. Nothing is committed while a stream is open, so the move only fails, as libvirt's own would. That is also why QEMU's postcopy is never relayed. |
| TLS's `KeyUpdate` | A key served 256 GiB, after which the engine replaced the connection. A relayed disk can be larger. |
| A full socket is no backlog to the link's scheduler | A slow disk at the destination fills it too, and would keep other moves off an idle link. A queue in the qdisc counts. |
| A stream that is held back still sends a frame every 20 ms | A guest's write may wait for it. Once QEMU has paused its guest, it goes first. |
| `fallback_migrate_uri` still bypasses the relay | Whoever set it has chosen a network on which the agents may not listen. |
