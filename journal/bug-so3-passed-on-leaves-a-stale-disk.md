# SO3. After a call that was passed on, a source could start the guest on its stale disk

**Found by** [the soak of a domain's files](files-soak.md).

**Showed.** The source lost power just after the guest had begun to write on the destination. Back up, with its agent running, it started the domain on the local disk that lacked those writes.

**Cause.** The source notes that the guest may run elsewhere only when a poll finds it sent, or in postcopy. While libvirt's job is open the poll says only that it migrates, though Finish may have resumed it.

**Fix.** The note is made, and [the start blocker](bug-f5-start-on-a-stale-disk.md) raised, before libvirtd has the call.

**Cost.** `virsh destroy` and `start` during such a call is refused until the agent has seen the copy end.

**Test.** `checks/findings/proxy/stale-after-power-cut.py`.
