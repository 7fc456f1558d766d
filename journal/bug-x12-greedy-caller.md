# X12. Any local user could make the proxy take memory and threads without limit

**Showed.** `greedy-caller.py`: one connection that libvirtd had not authenticated made the proxy hold 1,207 MiB, and 300 idle ones made 600 threads.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** The proxy kept each whole call until its probe was answered, read on meanwhile, and accepted every connection.

**Fix.** `proxy/src/limits.rs`. A connection is not read while five of its calls wait for their probes. A call that libvirtd has allowed no longer counts, so polls do not wait behind migrations.
Users other than root have 64 connections each and 128 in all, and share two places for messages of over 512 KiB. The unit has `MemoryMax=2G`.

**Cost.** A user with many ids can keep other users, but not root, from connecting, as at libvirtd's own socket. One who holds both places makes the large messages of others wait.

**Test.** The two `x12_` tests in `crates/proxy`.

**Second reader.** Read the code for other things that an unauthenticated caller can pile up, and ran `greedy-caller.py` again: 67 MiB and 130 threads. It held.
With the fix taken out, both tests fail.
