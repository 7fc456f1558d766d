# XP4, XP5, XP3. A guest that was its host's again stayed barred

**Found by** an outside test of [the rule of one owner](one-owner.md).

**XP4.** libvirt's own migration brought a guest back suspended, or while the agent was down. Once it had stopped, it could not be started: the agent had to see it run. Now a suspended guest with no job counts too. And as a guest stops, the hook notes for the agent that a migration had brought it and that it had run. The test is `owner/returned-unseen.sh`.

**XP5.** `vm resolve --resume --local` took a name for a lost guest's, though a new domain of that name was held. It now leaves a lost guest alone while libvirt has another domain of its name. The test is in `owner/lost-keys.sh`.

**Cost.** The hook also runs as a domain stops.

**Still open.** Both of these refuse a start, say why, and end with that command. `owner/barred-though-its-own.sh` is expected to fail for each.

- **XP3.** 0.4.0 recorded nothing of a pause if the domain had no files of its own. So a move that ended in precopy, with no word from its destination, reads as one whose guest was lost. If that guest is shut off at the upgrade, it is barred. QEMU's log could show a later start, but also shows failed arrivals, and is rotated. A wrong guess would run a second copy.
- libvirt calls no hook at an undefine. So a kept definition that is undefined and defined again between two scans stays barred.
