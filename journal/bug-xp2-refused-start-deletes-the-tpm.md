# XP2, XP1. A lost guest was taken back with a new TPM, or with blank UEFI variables

**Found by** an outside test of [the rule of one owner](one-owner.md).

**Showed.** On the source of a lost guest, a `virsh create` that the hook refused deleted the only TPM state. So did an undefine, or a migration back that failed (XP2). Such a migration also left blank variables, which `vm resolve --resume --local` then kept (XP1). After an offline migration back, a start got as far as running its QEMU before it was refused.

**Cause.** The TPM's state was renamed inside `swtpm/UUID`, which libvirt deletes whole whenever a domain of that UUID goes. Putting a file back did nothing if its name was taken. And libvirt calls the hook's `started` only once the guest runs, which we had not known.

**Fix.** The state is renamed to beside that directory. A file that has taken the name is set aside, unless another domain names it, which fails the command. The hook forgets an announced migration once the definition has been written since, as an offline one does.

**Cost.** None.

**Test.** `owner/lost-keys.sh` and `owner/kept-definition.sh`.

**The rest.** State that 0.4.0 had renamed stayed inside the directory, and so did any whose directory is a mount. Both now go to `/var/lib/libvirt/decant/files`, by a synced copy if need be; the first at the agent's first scan. So a lost guest's keys leave a mount that may have been encrypted. The test is `owner/exposed-tpm.sh`.

## A migration that was announced in vain

If libvirt gave up an incoming migration between its hooks `migrate` and `prepare`, one start within two minutes passed for it, and ran for a moment before the hook ended it.

| what tells the migration's `prepare` from another start's | verdict |
| --- | --- |
| A shorter time, or the same thread of libvirtd's | Each only makes it rarer. |
| The start blocker, raised at `migrate` | It does not bar `virsh create`, and stays if libvirt gives up. |
| **A random ticket in the XML** | Taken. `migrate` is the one hook that may rewrite that, and `prepare` is shown the result. |

A first version looked for the text `<metadata>`. It missed one that declares a namespace and added a second, so the guest lost all its metadata; an outside test found that. The ticket now goes before the last `</metadata>`, which is exact, since libvirt escapes every `<` outside that element.

The cost is an element in the running domain's `<metadata>` for each return to a host which bars it, until the guest's next start. The proxy takes it out of a caller's definition, but an offline migration leaves it in.
The test is `owner/announced-in-vain.sh`, under libvirt 9.0, 11.3 and 12.8.
