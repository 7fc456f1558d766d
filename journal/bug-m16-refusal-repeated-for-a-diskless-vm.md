# M16. A refusal for disks was repeated for a VM that has none

**Showed.** In `host/upgrade-soak.sh` from c4d8218, a VM with no disk was refused with "the source has disks that nothing has proven to be shared". It ran on.

**Found by** the soak of upgrades. Who ran it is not recorded.

**Cause.** By reading: a new source refuses an old destination in the handshake, if no controller has had the disks proven ([L6](bug-l6-guest-moved-onto-another-disk.md)).
A controller takes any refusal in the handshake for one between the hosts, and gives its words for every VM on that way.

**Still open.** No fix was tried, and no test shows it. It needs an upgrade that is half done, and the message's advice, to upgrade the destination or the controllers, ends it.
