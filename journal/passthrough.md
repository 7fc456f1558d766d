# The proxy's calls that the engine does not serve

No call is passed on any more: see [one way to move](one-way.md).

**Problem.** Every call that the engine declined went to libvirt, with an *escort*: 1,200 lines that worked out afterwards what libvirt had done, from polls, a thread's memory on the destination, and a log that the guest's QEMU can write to.
Seven known issues were its own, and under libvirt 12.8 each such move failed. Most real domains went that way.

## Which calls become decant's own move

A live, peer-to-peer call now runs under the one handover, with QEMU's stream as the carrier. The rest cannot: a caller that is not peer to peer calls Finish itself, a host with no agent has nobody to call Prepare, and an unknown flag may mean anything.

Nova sets `VIR_MIGRATE_POSTCOPY` on every migration once it is permitted, though few ever switch. The stream has no postcopy yet.

| for such a call, if the engine declines | verdict |
| --- | --- |
| Use the stream, and answer "start postcopy" by pausing the guest | It converges, but a busy guest's pause is then its dirty memory over the link's rate: seconds, where the operator had asked for none. Not built. |
| Use the stream, and on "start postcopy" cancel it and pass the call on | The hardest guests send their memory and disks twice, inside a timeout that has nearly run out, and `--postcopy-after-precopy` always does. Not built. |
| **Pass it on** | The caller keeps what it asked for. It costs those moves the handover, until the stream has QEMU's postcopy. |

That was reversed for [TO5](bugs-of-deleted-code.md#what-the-agent-could-not-know): the first is built now.

## What is left of the escort

| option | verdict |
| --- | --- |
| Ask nobody: hold every copy that was sent | The smallest. But a failed Finish, which stock libvirt and 0.1 both survive, would always need an operator. |
| Have every guest arrive paused, and the destination's agent resume it | Its record would then be the word. But a paused Finish waits for postcopy's last page, a caller that is not peer to peer chooses Finish's flags, and a dead agent would leave the guest paused. |
| **Keep the destination's word, from libvirt's events** | Events are libvirt's own, and ordered. Taken. |

The decisions are now `domain/src/passthrough/machine.rs`, which its tests run in all 460,800 combinations of state, look and lateness. The log had answered four questions:

| question | now |
| --- | --- |
| Did a migration end the source's QEMU? | libvirt's event, if none was missed; or else the domain's state. |
| Did the guest run on after it was sent? | It cannot, since [every QEMU takes the blocker](resume-blocker.md). An open record of 0.1 that has none leaves a paused arrival alone, unless libvirt has replied with success. |
| Has a call whose reply is lost begun? | The agent looks for the job from the start. If it was down too, it waits out libvirt's 30 s. |
| May an ended domain have its autostart back? | The destination records each QEMU that ended unused. Without that, the record stays, until a start on this host or an operator settles it. |

That record does not resume a sent copy. Someone may have booted the domain there while its agent was down, and the old memory would then meet a newer disk. For the same reason no word counts once a copy has been called held.
A silent destination is now waited for 40 s before that, where 0.1 held the copy at once.

A stopping agent had waited 40 s for a caller's Finish, and 30 s after an arrival that it had seen. It now waits while libvirt's job is open, and from the announcement of a paused arrival. libvirt's keepalive ends the job of a frozen caller.

Six harms remained, which stock libvirt has too. [Refusals are final](refusals-are-final.md) says what became of them.
