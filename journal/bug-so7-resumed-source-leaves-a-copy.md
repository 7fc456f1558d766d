# SO7. A destination could start its older copy after the source's was resumed

**Found by** [the soak of a domain's files](files-soak.md): seed 867327, move 14. 97772a54 has it too.

**Showed.** The destination's agent and QEMU were killed just after Finish, so the move was in doubt. The operator resumed the source's copy, which wrote on. `virsh start` on the destination then ran the guest on its older local disk.

**Cause.** A destination in doubt keeps the definition, since its disks may be the newest. Nothing told it how the operator had decided.

**Fix.** One rule: a host starts no domain until it has a verdict on the move that brought it.

The start blocker is up from Prepare, with a note of the move inside it. The blocker is a directory, and all that lowers it is `rmdir`, so no other code can lower one that has a note.
Nothing is added to the pause. The note is synced only if the definition can outlast a power cut: at Prepare if the host has its own, and otherwise before the move's is put on the disk.

| the note goes when | the definition |
| --- | --- |
| The guest is seen to run here, or is here whole | stays |
| The guest is proven never to have run here | is withdrawn, as before |
| The source's copy was discarded or lost | stays |
| The source's copy was resumed, or another host offers the guest | is set aside |

The source keeps its last 256 verdicts on its disk, and reports them. The controller passes them on, and with no controller the destination asks the address that sent the offer. An operator can tell the destination alone.

| option | verdict |
| --- | --- |
| Set the definition aside when in doubt | Built and run. It brought back [AR3](bug-ar3-no-definition-in-doubt.md): once the source's copy was discarded, no host had a definition. |
| Raise the blocker when the move ends in doubt | A dead agent raises nothing, and under the proxy the source can be resumed meanwhile. |
| Lower it before the resume, as the record says "may have run" | An agent that dies there leaves a guest that never ran, and can be started. |
| Infer the verdict from where the VM runs | Sound for "elsewhere". But a VM that runs nowhere may have been resumed and shut down, so only the source's word allows a start. |
| **A note from Prepare on, and the source's word** | |

**Cost.** While an arrived guest has not run, `virsh start`, `undefine` and `managedsave` fail on the destination. That also holds for a guest that someone resumes by hand while the agent is down, until it is back.

**What it rests on.** `vm resolve --resume` vouches that the guest never ran elsewhere, and never will. A paused guest that has arrived whole is its destination's, and can be resumed or started there: only a destination that is not heard cannot object.
A move that 4f8810de prepared has no note. Nor has a domain whose name is too long for a managed save image, 251 bytes or more.

**Tests.** `libvirt/resumed-source-leaves-a-copy.sh`, and `libvirt/verdict-on-a-doubt.sh` for each verdict by the controller and the proxy, across a reboot. On 4f8810de the latter starts the domain while the agent is down.
