# CA3. A guest stays paused for 15 minutes if its destination is lost in the pause of a passed-on call

**Found by** the tester of [the change that dropped postcopy](no-postcopy-when-passed-on.md), which makes a forced pause long.

**Showed.** The destination lost power in that pause, and stayed off. The guest stood for 940 s, and an abort failed on the domain's lock.

**Cause.** QEMU waits in its write until TCP gives up, and its monitor answers nothing meanwhile.

**Fix.** While libvirt's status file calls the guest paused for a migration, the source's agent sets `TCP_USER_TIMEOUT` to 30 s on QEMU's connections. QEMU then meets a broken connection, as if the destination had rebooted, and the guest ran after 31 s.
The far ends that QEMU had before the call are spared, since a storage server must be waited for. They are in the passage's record, so that a later agent goes on.
The agent does not cut a connection by its own reading of `TCP_INFO`: one that was idle has an old acknowledgement too.

**Cost.** A cut of over 30 s in that pause now fails the move, and the guest stays. Any other connection that was made during the move, such as a console's, has the same limit in the pause.

**Not covered,** by reading: a QEMU whose every byte has been acknowledged, and that only awaits its destination's answer. No run has hit that moment.

**Test.** `proxy/passed-on-host-lost.py destination dark`, also with `agent`.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
