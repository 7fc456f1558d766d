# L20. A libvirtd that died in Prepare left a domain that was starting for ever

**Showed.** The independent check killed a destination's libvirtd during set-up. About once in 15, that host then kept the domain as `paused (starting up)`. The guest ran on at its source, but could not come to that host again, and the host could not be drained.

**Found by** [the independent check](independent-check.md).

**Cause.** libvirt saves the status of a domain that it taints before it knows QEMU's pid, and it taints each of the engine's for its `LD_PRELOAD`. If it dies then, QEMU never starts, and the next libvirtd loads the status but recovers no domain that has no pid.
The job of the migration stays too, so that even `virsh destroy` times out.

**Fix.** The survey removes such a domain (`vmm/src/libvirt/phantom.rs`): one that has no pid, and whose incoming migration began before this libvirtd did. That needs no record, so it also holds for the fallback and the proxy, and if the agent dies too.
A cancelled Finish ends the job. It must be an offline one, since a live one crashes libvirtd 11.3. The destroy then gives the shared disks to root, so their owners are put back.

**Cost.** None. What someone else's migration has left in this way is removed too.

**Test.** `checks/findings/libvirt/killed-in-prepare.sh engine` and `fallback`, and `phantom::tests`.

**Second reader.** Read, with libvirt's code for TPMs, and the script rerun; no TPM was run. A QEMU runs only once its pid is in the status, so no guest is taken for a phantom. Two faults are mended, with a test in `phantom::tests`:

- libvirt deletes a transient domain's TPM state when it is destroyed. On shared storage that is the state of the guest that runs on the source. A domain that has a TPM was then left alone.
- After the clock was set back, an honest Prepare looked older than libvirtd, and could be cancelled before it had a pid. No Prepare is now taken for old while libvirtd's start lies in the future.

**A TPM, and an agent that dies.** A phantom that had a TPM stayed until the host rebooted, and the disks were root's for good if the agent died just after the destroy.
libvirt deletes a TPM's state only as it forgets a domain, and by the definition that it has then. So a transient copy that has a TPM now gets a placeholder, a definition with no devices, which is removed once the copy has ended or runs (`vmm/src/libvirt/ending.rs`).
A file has the disks' owners from before the destroy, and the survey finishes what it lists.

The same loss had three more causes: the fallback's destroy of a copy for which libvirt refuses Begin, its kill of one that has bitmaps, and **any restart of the destination's libvirtd in precopy**, which ends the incoming domain as if it were no migration.
Each now has the placeholder, the last from before Prepare, or under the proxy from when the agent first sees the domain. It costs four `fsync`s and a define for a domain with a TPM, and an optional field in the fallback's offer. A failed move leaves that TPM's empty directory on the destination.
`killed-in-prepare.sh fallback tpm` and `engine agent-dies`, and `shared-tpm.sh source`, `destination`, `unseen` and `proxy`, failed before. So did `source killed`, for the kill.
Debian's swtpm cannot share its state, so those scripts put the TPM into what libvirtd has saved, and run no emulator. A run by hand with a real one, whose state was local, showed that libvirt remembers a running domain's placeholder after the undefine. So that domain's own XML is defined first (`shared-tpm.sh no-fault`).

**Second reader.** Three faults of the placeholder were shown, and mended.

- Under the proxy, an agent that first saw the domain just before Finish defined the placeholder over what Finish had written, and then removed it: **the domain lost its definition** (`shared-tpm.sh proxy late`).
  A placeholder that comes after Prepare is now only a file, which is linked into place if there is none, and which libvirtd reads if it restarts.
- `decant doctor` removed the placeholder of a domain that was about to come, so the state could still be lost. Only the agent clears up now.
- `virsh start` could start a placeholder, under the guest's name and UUID. Its kernel is now no file. `shared-tpm.sh unseen` shows this and the last.

**Second reader, of that file.** No fault found. By hand, under the proxy: a cancel, a power cut of the destination, a transient and a persistent arrival, and one with the agent down and libvirtd restarted after it. None left a placeholder or lost a definition.

**An agent that died as it removed the placeholder** left a transient domain defined, since the next agent took the domain's own XML for an operator's (`shared-tpm.sh no-fault cut-short`, which failed before).
A note made after the define would only have moved that gap, and the XML alone proves nothing, since an operator may define the same. So the XML gets a mark in its metadata, which names the QEMU, and the agent makes libvirt's draft of the file beforehand and keeps a link to it.
A definition is removed only if it has that mark and that inode, has no autostart, and no other QEMU of it runs. It is locked for the last look, and the undefine keeps the TPM's state.
`cut-short early` fails without the mark's check, and `cut-short defined` without the inode's.
That costs five more `fsync`s once the guest runs, and an optional field in the record. The mark stays in the definition that libvirt remembers, and so goes along with `virsh migrate --persistent`.

**A define by hand** between the agent's look at the placeholder and its own define was overwritten with the running domain's XML (`shared-tpm.sh no-fault by-hand`, which failed before). libvirt has no conditional define, and the lock would bar the agent's own.
But such a define is written into the draft that the agent keeps a link to. So if that link has another's text after the agent's define, and the definition is still the agent's, it defines that text again. That costs one read.
Left open then. The agent now defines only the placeholder, for a copy that is about to end. Before that, the link keeps only the first writing, so of two defines by hand in that moment the earlier stays (`by-hand twice`). And an agent that dies between its two defines puts nothing back: the next could not tell its XML from an operator's edit of it.

**A tester** of the fix saw `by-hand` fail without it and pass with it, and an undisturbed domain arrive transient. A define and an undefine by hand, both in that moment, leave the domain defined, as they did before.

**Second reader, of the mark and the link.** Two faults, both mended.
- The agent replaced any draft with its own empty one. With libvirtd's rename delayed by `strace`, an operator's define succeeded and left an empty file. The agent now leaves a draft alone, and does without its own define (`l20_the_draft_of_…`).
- An agent that died with the lock left it there if the definition was gone by then, or had to stay. The name could not be defined until the next agent started. `cut-short late`, `autostart` and `restarted` failed before. The last two also fail without the checks of autostart and of the QEMU.

By hand, with the agent dead before its undefine: the definition goes after a restart of libvirtd or a destroy. After a managed save it stays, and the agent warns every 5 s.
A domain with metadata of its own kept that, and moved on with the mark by `virsh migrate --persistent` and back by decant, and kept its definition. Only read: this release's vetting and that of 1d217ea pass over metadata.

**Second reader, of the TPM's and the clock's mends.** Their test failed with both taken out. The rest was only read, and nothing was found.

**Second reader, of those two mends.** Ran `cut-short autostart`, `restarted` and `late`, and `by-hand`, five times each, side by side. The code was only read.

**Under the proxy,** a libvirtd that restarted before the destination's agent had seen the domain found no placeholder. A domain with a TPM is [no longer passed on](refusals-are-final.md) (`shared-tpm.sh proxy unseen`).
