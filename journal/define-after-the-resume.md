# A domain is defined only after it has run

Finish now writes the definition, [in a way that needs no stamp](finish-is-the-handover.md). It is still put on the disk only after the last page.

**Problem.** The destination wrote the definition between Finish and the resume, as libvirt's own migration does, before anyone knew how the move would end. So a move that failed had to undo it, and to tell its own writing from an operator's.
That took a stamp of the file, a mark in an extended attribute, the replaced text, and a record that outlived a power cut. Each of them left a narrower case ([V3](bug-v3-power-cut-leaves-definition.md)).
A guest that shut down in postcopy was left defined on both hosts, and started with neither.

| when to define | verdict |
| --- | --- |
| Before the resume | Needs the undo, and has an `fsync` in the pause. |
| Just after the resume | A guest that is lost in postcopy always leaves two definitions. Autostart must still wait for the last page, or a reboot could boot a second copy; and it cannot be set under the job that protects a postcopy. So that is two steps. |
| **After the last page** | One step: define, autostart, checkpoints, sync. The handover says `Completed` only then, and the model check asserts that. A move that gives the guest back has written nothing. |

One stamp is left, for another purpose. The destination notes its own definition as it resumes the guest, and replaces only that one. So what an operator defines while the guest runs there stays, also across a restart of the agent.

## What follows from it

- **libvirt may refuse the definition,** when it is too late to give the guest back. `Completed` then carries a reason, on which the source keeps its own. A source of 39a7c91 ignores that reason, and a source that hears the outcome from the controller never sees it.
  So the destination also syncs the XML to a file of its own before it completes. If it cannot, it does not complete, and the source keeps everything.
- **libvirt must not fail to write it.** If it cannot save a running domain's first definition, libvirt 11.3 forgets the domain, and leaves its QEMU running (seen, with a directory in the draft's place). So the agent first [has libvirtd write a larger one](bug-l42-libvirt-forgets-an-arrived-guest.md), before Prepare and again
  just before the define, and takes a failure for a refusal. A disk that fills between that write and libvirt's still orphans the guest until libvirtd restarts, as it does at any `virsh define` of a transient domain.
- **A guest that shuts down on the destination completes its move.** It needs no more pages, and its newest UEFI variables, TPM state and copied disks are there. libvirt forgets a transient domain at once, so the shutdown is told by libvirt's event, or after a restart by a defined domain's state.
- **A guest that is lost after it has run** is defined on both hosts, without autostart, as before. Neither host can know that the other still has its definition.
- **Until it is defined the domain is transient,** and libvirt deletes a transient domain's TPM state as it stops.

| protection for that state | verdict |
| --- | --- |
| A placeholder that is defined, as before | libvirt remembers a running domain's last definition, so it had to be replaced by the domain's own XML first, which could overwrite an operator's ([L20](bug-l20-phantom-after-prepare.md)). |
| A placeholder that is only a file | It covers a restart of libvirtd before Finish, and nothing after the resume. |
| `persistent_state='yes'` in the arriving XML | It covers every end, with no record. But a domain that is meant to stay transient would leave its keys behind. |

So a domain that will be defined gets the attribute, and one that stays transient gets the file until Finish. A placeholder is defined only for a copy that is about to be killed.

## What is bound to fail

The engine writes the head of QEMU's stream, with each ROM's size, as soon as QEMU waits. QEMU refused a wrong size at once, but libvirt has it stay alive after a failed load, so nobody noticed until the pause: after 202 MiB, in the case that showed it.
The head now ends with a ping, and the destination waits for QEMU's answer. That case fails in 2 s with nothing sent, and quotes QEMU's log.

## Names

Three things kept a name from moving. This libvirt refuses UTF-8 in a monitor command, so commands are escaped to ASCII. libvirt escapes the name of the pid file, alone, as if it were XML, so no domain with a quote or an `&` in its name was found.
And a link that decant put aside by the domain's name could exceed 255 bytes, so it goes by the UUID. A name with a control character is still refused, with that reason, since a controller takes no such name from a host.
