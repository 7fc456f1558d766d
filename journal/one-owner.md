# Only a guest's owner may start it

**Problem.** A source blocked starts only while it had stale *files*. So a guest with an NBD disk could be started twice, after a power cut, a late edit, or a caller that kept the definition ([DR2](bug-dr2-source-starts-a-second-copy.md)). A lost guest started with blank keys once its definition was given back ([DR4](bug-dr4-lost-guest-gets-blank-keys.md)). The model of recovery excused both: it took a start for safe if the domain had no files.

**The rule.** From the pause on, a departure stays in the ledger and bars starts. It ends at the word that the guest stayed, an operator's `vm resolve --resume --local`, the guest's return by any migration, or a completed move that has left no definition.

The bar may now last for months, so it needed another form than the start blocker.

| what bars the start | verdict |
| --- | --- |
| The start blocker, a directory in the place of the managed save image | libvirt undefines no such domain, so no cloud could delete it. It goes by name, so a rename passes it and a namesake is barred. The hook refuses Prepare under it, so it would have to be down while the guest comes back. |
| Always remove the definition | A caller without `--undefinesource` may have the only one. A cloud writes it anew. |
| **A mark by UUID, which libvirt's hook heeds** | Taken. It bars `start`, `create` and `restore`, says why, and needs no agent and no definition. |

The blocker still covers the move, and comes down only once the mark is synced. So the mark costs the pause nothing, and an ordinary move never makes one.

**The hook must run.** A host without it gives up no guest ([DR12](bug-dr12-create-passes-the-blocker.md)). libvirtd looks for hooks only as it starts or reloads, and no call tells whether it has found one. So the hook leaves a file when it first runs, and until then the blocker stays up too.

**The way back.** `prepare` does not tell the hook whether a start is a migration. A pass from the agent would have barred libvirt's own migration. So the hook puts [a ticket](bug-xp2-refused-start-deletes-the-tpm.md#a-migration-that-was-announced-in-vain) into the XML at its `migrate` call, and lets the `prepare` that has it through. An offline migration writes that XML to the definition, which voids the ticket. At `started` the hook also reads the domain's job from libvirt's status file, which no earlier call has. That alone would be too late: libvirt has made blank keys by then, and [runs the guest](bug-xp2-refused-start-deletes-the-tpm.md).

**What stayed.** The review proposed to leave a lost guest's keys and definition under their own names, and to delete the stage `startable`. But libvirt gives a file of variables to the next domain of that name, which a mark by UUID does not bar (SS7), and 0.4.0's ledgers have renamed files that must be put back anyway.

**0.4.0's ledgers** left a domain without files at `here`, whatever became of it. Such a departure is read as handed over unless its guest is known to have stayed. One whose guest runs on that host ends at the first scan.

**Cost.** A domain without files has two more synced entries in a move. One comes before Suspend, so only QEMU's stream has it in its pause. The other follows Confirm. Neither was timed. A kept definition starts only after one more command, and so does a lost guest on its source. After a power cut in the pause, a source starts its guest only once it has heard that the guest stayed.

**Checked by** the model of recovery, which now has kept definitions, hosts without the hook, a definition that is given again, and an operator's word. It excuses no start.
