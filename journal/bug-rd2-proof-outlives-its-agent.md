# RD2. A dead agent's proof barred the domain's next arrival

**Found by** the tester who checked a record of requests against the promises.

**Showed.** The destination's agent restarted in a call that was passed on. For 10 minutes, a later move there into a new file failed with "has changed since it was proven".

**Cause.** The list of proven images outlives its agent on purpose, so that it still binds the waiting QEMU. But only that agent removed it.

**Fix.** A later agent removes such a list when it admits the domain again, once the guest runs, or if no QEMU has it after a minute.
In that minute a caller without `--p2p` can still be refused, since it has libvirt prepare before any agent hears of it.

**Test.** `proxy/proof-left-behind.py moved` and `aborted`.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
