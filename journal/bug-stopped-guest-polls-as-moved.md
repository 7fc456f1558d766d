# R7-CL1. A guest that stopped in a move's set-up polled as moved

**Showed.** A guest powered itself off, or its QEMU was killed, before the engine had begun. The call failed, but the poll got libvirtd's "domain is not running". Nova takes that for a success, and deleted the only disk.

**Found by** an outside test of the clients, which replayed Nova's clean-up.

**Cause.** A job had no status until its first progress, and a poll without one got libvirtd's answer. So did a poll that came before the call.

**Fix.** [No poll gets an error that Nova takes for an outcome.](what-the-proxy-tells-nova.md) A call's end is kept for its QEMU, whether or not the engine began.

**Cost.** Through the proxy, `virsh domjobinfo` of a domain that is shut off says `None`, and no longer fails. A `virDomainIsActive` that follows on the same connection fails once.

**Test.** `proxy/nova-deletes.py off` and `set-up` lost every write before. `a_guest_that_stops_in_the_set_up_is_never_told_as_moved`, and the tests beside it.
