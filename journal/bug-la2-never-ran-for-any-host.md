# LA2. Any host hears that another's guest never ran

**Showed.** Once, a third host asked a destination about a move by its ID, and got `never-ran`. docs/security.md allows a host only its own moves.

**Found by** the tester of the passed-on calls' fixes.

**Cause.** `Agent::arrival` gives that answer before it checks `is_caller`. The records that outlast an agent held only a move's ID, so it had no source to compare the caller with.
The route for a domain's state had the same mistake, and gave any host that ID for a domain's UUID.

**Fix.** Those records name each move's source, and both routes tell only that host. A call that is passed on names no source, so its source is the host whose certificate announced it.

**The other routes.** One layer checks every route's roles before its handler runs, and only five routes admit hosts. The other three go on only with a grant, but for two cases.
A repeated `incoming-granted` is answered only for a move whose source is the caller. `granted-disks` needs no grant for a domain that libvirt has prepared, since such a caller has no URI by which to leave one.
By reading, any host can so announce that arrival first, and fail its move. That needs the proxy, with which every host is [root on every other](bug-a19-trusted-hosts-are-root.md). docs/security.md now says so.

**Test.** `proxy/never-ran-for-its-source.py`, for a call that is passed on and for the engine. Without the fix it shows all three wrong answers.
