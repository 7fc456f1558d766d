# K50. A test took a redirected move for a failed one

**Showed.** `unlike_domains_are_drained_and_their_hosts_patched` failed in CI: "a move of hotadded0 failed", and "cancelled by an operator". The drain had ended well.

**Found by** CI.

**Cause.** A drain [may cancel a move](../docs/cli.md#what-a-drain-does) to take a faster path, and on a busy machine one path can seem slow. The test asked that every move complete.
It read only the agents' records, and an agent calls whoever cancels a move an operator. The controller's record, which users see, gave the true reason.

**Fix.** The test excuses a move only if both records say that it was cancelled and the VM stayed, and the controller's says that it redirected it. Its workload and limits are unchanged, and decant was not at fault.

**Test.** None of its own. In 28 runs on a busy machine, four had such a move, and so would have failed before. All 28 passed.

**Second reader.** The excuse is strict enough. But the test held the history's lock while it asked the controller, and a retry of that call would have hung it. It now works on a copy.
