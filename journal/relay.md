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
| Only QEMU keeps to a move's own bandwidth | The relay did too at first, and `virsh migrate-setspeed` then had no effect. The host's `bandwidth` is the relay's. |

## Speed

[The results](../docs/results.md#qemus-stream-against-virsh) have the times. Everything here was measured at a load of 50 to 100 on 32 cores, so small differences mean nothing.

**The roofline.** One connection passes through four threads: QEMU's sender, the two agents, and QEMU's receiver. Each took 0.35 to 0.55 CPU-seconds a GB, the last the most.
So free cores would give about 15 Gbit/s, whatever the relay does. It ran at 4 to 7.5, while the sending agent waited for a core over half the time. QEMU 11's 16 connections ran at 10 to 15.5.

| change, by itself | seconds | lost work, s | verdict |
| --- | --- | --- | --- |
| The relay, with QEMU's default auto-converge | 16.4, 11.4, 11.2 | 3.7, 1.6, 1.2 | Most of the gain. But with 2 GiB it once took 17.5 s, against 15.0 for virsh with TLS. |
| Steps by the dirty rate (`tailslow`), from 20% | 12.1, 11.2, 12.1 | 1.7, 1.1, 1.7 | |
| The same, from 50% | 11.5, 8.8, 11.3 | 1.9, 0.7, 1.7 | Taken, for its worst run; the medians hardly differ. A guest that needed 30% gets 50%. |
| Unix socket buffers of 1 and 4 MiB, with 2 GiB | 5.7 and 7.8, against 8.4 | 1.0 and 1.3, against 1.4 | Not taken: one run each, at 5.7 and 4.9 Gbit/s against 5.0. What waits there would lengthen the pause. |

**Multifd before QEMU 11 was not built.** By QEMU 10's source, [its abort](bug-l37-multifd-aborts-the-source.md) needs a failed write, and a cancel is safe. The relay could hide every failure, and cancel instead.
But the sockets would have to outlive the agent, and a guest in its pause would then wait for someone to drain them, where today it resumes by itself. A mistake there kills the guest.
To call `migrate` without Perform would keep libvirt from resetting multifd, and lose what Perform does for disks, leases and SPICE.

## What went wrong

**An agent that stood still in the pause kept the guest paused.** QEMU holds its lock while it writes the rest of the guest, so the guard's cancel never reached it. Every earlier test froze the agent in precopy.
The guard now ends the relayed sockets first. `libvirt/stream-stalls.sh` failed without that.

**The cancel that never ended under QEMU 7.2** ([the check](check-of-the-one-move.md)) is still not traced. That move used multifd, which a QEMU before 11 no longer gets.
Stock libvirt with 16 channels and TLS did not repeat it in 21 cancels, half to a frozen destination, nor in 52, half to a killed one. With one connection, `stream-stalls.sh bookworm` ends a stalled stream in precopy and in the pause.
