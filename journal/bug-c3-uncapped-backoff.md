# C3. Before Linux 6.15, a cut of 22 s outlasted a timeout of 30 s

**Showed.** With new connections blocked and `TCP_RTO_MAX_MS` refused, as on Debian 13, the VM was lost (K1). The lab counted such a cut twice, and its test shortened the cut.

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the audit of known issues.

**Cause.** Without that option TCP's backoff keeps a connection silent, after a cut, for up to as long again. Nothing allowed for it.

**Fix.** Each host says in its format whether its kernel caps the RTO. Unless both do, the timeout counts twice. Both matter, since a stuck pong holds up the next ping.
The test has its cut of 22 s back on every kernel. In the lab's checker the backoff still explains a guest's wait, which no agent can shorten, but no loss.

**Cost.** On such kernels, and with a peer of an earlier release, a lost host is reported after twice the timeout: 62 s by default. The handshake has a new optional key, `caps_rto`.

**Test.** `core/src/destination/machine/tests.rs`: `a_kernel_that_cannot_cap_its_backoff_has_the_timeout_twice`; `core/src/source/machine/tests.rs`:
`a_source_is_not_in_doubt_until_its_destination_has_had_time_to_be_heard`. A fifth of the simulator's runs have no cap.

**Second reader.** A restarted source took the kernels for capped until it had a session, and so could give up after one timeout while its destination waited for two. It now goes by its own kernel: `a_restarted_source_on_an_old_kernel_waits_as_long_as_its_destination`. It still cannot know that only its destination's is old.
