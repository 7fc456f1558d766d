# What the proxy tells Nova

**Problem.** The proxy's answers were judged by whether they described the move. But Nova 31 acts on them (`_live_migration_monitor`, `get_job_info`, `find_job_type`), and never reads the call's result:

| a poll gets | Nova |
| --- | --- |
| `COMPLETED`, or the errors `NO_DOMAIN` and `OPERATION_INVALID` | Records the destination, and deletes the source's directory. |
| `FAILED`, `CANCELLED` | Destroys the destination's guest, and deletes its directory, unless that is shared. |
| `NONE`, once the call has returned | Asks `virDomainIsActive`. No means moved; yes or an error means failed. |
| Any other error | Puts the server in `ERROR`, and deletes nothing. |

An outside test replayed those deletions, and lost a disk in three ways: [CL1](bug-stopped-guest-polls-as-moved.md), [CL2](bug-rollback-deletes-newest-disk.md) and [CL11](bug-controller-fails-call-of-moved-guest.md).
The proxy's own tests had stopped at Nova's record, had only shared disks, and had no controller.

**Design.** Each process has one function without I/O, and each needs a reason for an order.

- The source's agent says where a failed move's guest last ran: on the source, on the destination, or nothing shows (`judge`, in `agent/commands/proxied/doubt.rs`). While the destination is silent and nobody has given a verdict, it says nothing.
- The proxy turns that, and libvirtd's own answer, into the poll's (`proxy/verdict.rs`). A test runs every input against the table above.

## A lost guest's disks

| option | why, or why not |
| --- | --- |
| Say `FAILED`, and have the destination keep a hard link outside the server's directory | The data survives, but Nova's record names a host with an older disk, and a hard reboot would start on that, or on a new one from the image. A link would also have to be made before every resume, since the rollback may come while the agent is down. |
| Say `FAILED`, and copy the disks back first | A second transfer, in the other direction, with its own faults. |
| Keep the call open | Safe, but an operator has to move the disks and mend Nova's database. |
| **Fail the call, and say `COMPLETED` to the poll** | Chosen. Nova records the host with the newest disks, and deletes the stale ones. `virsh` still hears that the guest is lost. Nova lists the migration as completed, and the server as stopped. |

That needs the destination's own word that it ran the guest, since a reinstalled host would leave the source's disk the only one. With shared disks the poll still says `FAILED` ([X13](bug-x13-late-poll.md)).

## When no word will come

After an operator's `--discard` with a silent destination, or from a destination that has no record, neither order is safe, and waiting ends nothing. The poll then gets an error, at which Nova deletes nothing.
It costs a server in `ERROR`, and Nova's claim on the destination stays until someone clears it.

The same error follows if the domain is started on its source, with no verdict, while the call waits. An operator who takes the guest back [does leave one](bug-reclaim-leaves-the-call-open.md). A first version judged the destination's word by facts from before it had asked, which takes seconds behind a cut. It told of a success beside that new QEMU (`proxy/nova-deletes.py taken-back`).

## A poll before the call

Nova polls before its thread has made the call, and it spends some 15 s preparing the destination before that. So the likeliest form of CL1 is a guest that is already off at the first poll.

| option | why not |
| --- | --- |
| Another error code | Safe, but leaves the server in `ERROR`, and its directory on the destination. |
| `FAILED` | `virsh domjobinfo` would say that of every domain that is shut off. |
| Hold the poll until a call comes | A thread and a timer for each such poll. |

The poll gets `NONE`, which is true, and Nova polls on until the call has failed. If the call fails between that poll and Nova's next line, Nova asks `virDomainIsActive`, so that one question gets an error in place of "no".

A first draft let a domain's last success excuse that question. Its test caught that a guest which had come back, and then stopped, would be taken as moved again. A poll names the QEMU for which the domain was looked up, so each end now answers only for its own.
That also lets an end answer more than one poll: Nova's handler of events polls too, and could take the only answer.

## The runs

All were of debug builds, on one machine under a load of 30 to 70. A power cut only kills processes and empties `/run`, so no unsynced write is dropped.

**The soak,** `proxy/soak.py`, with three guests, Nova's deletions and a controller: seeds 1, 2, 4 and 6 by the engine, 3 and 7 by the stream, and 5 with no controller, for 90 to 240 s each. All passed: 627 moves, a third of them with a local disk.
On 0.4.0, seed 4 loses the server in its third round. No soak happened to lose a guest in postcopy; the ordered cases cover that.

**Nova 31.0.0,** by `decant-lab openstack faults --parts losses`: one server at each of six holds, for each fault. [The table.](../docs/openstack-lab.md#what-nova-deletes)
The servers have no port, and the engine carries them. A guest that is paused cannot power off, so two of that fault's six trials are plain moves.

1. Eight faults, 48 trials. No write was lost. In 44 the record named the newest disk.
   A destination that lost power in postcopy had no record of the move, so Nova showed `ERROR` on the source, and kept both disks. The other three are below.
2. Once a destination's "it may have run" outlasted a boot, six of the faults again, without the agents' deaths. That trial now ends on the destination, in `ERROR`.
3. `openstack --moves 3`, with ports and two block migrations, passed.

**What stays wrong.** If the source loses power after the commit, its nova-compute dies, and only that process writes the record. Nova's API has no call that sets a server's host, so nothing in decant can mend it. Nova deletes nothing then, and the source refuses to start the server.
