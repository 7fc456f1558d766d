# Finish is the handover

**Problem.** Finish ends libvirt's job, and from then on anyone can resume, edit, snapshot, save or migrate the guest. The destination still treated its own resume as the handover, and wrote the definition
and the newest UEFI variables later. So an agent that died in between came back to a domain that had moved on without them. Each find got a patch that looked for one more trace, and each patch left a narrower case:

| find | patch | what was left |
| --- | --- | --- |
| [RE1](bug-re1-resumed-by-hand.md) | Follow events, read the log, count disk requests | [HA1](bug-ha1-ran-then-paused.md): a guest that used no disk |
| [RE2](bug-re2-old-definition-wins.md) | Replace an older definition early, and compare stamps | [HA4](bug-ha4-edit-after-the-resume-undone.md): an edit of one that differed |
| [EV2](bug-ev2-definition-on-the-old-disk.md) | Replay the disks' pivots on the definition | [HA6](bug-ha6-saved-then-old-disk.md): a QEMU that had ended |
| [DI5](bug-di5-stream-loses-variables.md) | Put the variables into QEMU after Finish | A resume before that |

**Decision.** Two rules. The domain is right before Finish returns, so nothing has to be found out and replayed. And a guest is given back only on proof that it never ran; any other is kept.
The replay of pivots, the early definition, the comparison of definitions and the count of disk requests are gone. Only the options in bold were built.

## The definition

| option | verdict |
| --- | --- |
| Merge the edits into the offered definition | libvirt forgets a transient domain as it stops, so a snapshot and a shutdown leave nothing to merge. |
| Define between Finish and the resume | The same gap, shorter. |
| Define at Prepare | A dead agent leaves a definition that can be started, while the source runs on. |
| Have Finish define it, as in `virsh migrate --persistent` | An `fsync` in the pause, and [the stray definition after a power cut](define-after-the-resume.md), which could not be told from an operator's. |
| **The same, through a link into `/run`** | No `fsync`. It outlives libvirtd, and not the power. A guest that is given back takes it along, and any change to it is set aside. |

The link becomes a file at the last page, in room that was taken before Finish. A definition that libvirt refuses now fails Finish, and the guest stays.

## The proof

| option | verdict |
| --- | --- |
| A resume blocker in the arriving QEMU | libvirt keeps the monitor until Finish, and an argument in the XML would stay for life. It would bar no edit either. |
| Never give back after a gap | A new agent still could not tell a guest that waits for its resume from one that was suspended. |
| Whether QEMU's disks are active | Some libvirts activate them in Finish, and a guest need have none. |
| **A word as the guest's lock state** | Prepare takes it from the cookie, any resume uses it up, and it is in the status file. |

A libvirtd that dies in a resume may leave that *seal* intact. So it counts only when a live libvirtd says that the guest is paused, and from then on the events count. They are read after the kill, which closes the race with a resume.
sanlock has a state of its own, so no seal. There a new agent resumes a paused guest that passes its checks, and keeps one that fails them. A QEMU that has ended with no proof either way leaves the source's copy held, and the domain defined on both hosts.

**Cost.** Finish parses the definition, in the pause. A guest whose destination's libvirtd dies just after Finish waits for it. A guest that arrives paused keeps the seal until it is resumed,
and until then `virsh migrate` to a host with another lock manager is refused.

**Tests.** [The simulator](one-ledger-one-machine.md) checks the proof against deaths and commands in any order. Each bug's file names its own.
