# PX3. A suspended server lost its RAM when it was resumed on a drained host

**Showed.** The drain exited with 0, and called the server shut off. The start lock refused its resume, and Nova undefined the domain with its managed save.

**Found by** the tester of the connectors, on a real OpenStack.

**Cause.** A refused start was taken for harmless, and `SUSPENDED` for idle.

**Fix.** Such a server blocks the drain and its dry run, and keeps its host from a turn in a rollout. Nova's status shows it, and so does the agent, from the domain's metadata and its saved image.
The agent also refuses the lock. So it holds with no `[openstack]`, and with either daemon of f0f1ece6.

**Cost.** The server must be resumed before its host is patched. To let the resume through would have the reboot kill it. To set the image aside would leave a server in `ERROR`, whose only way out is a hard reboot.

**Test.** `a_suspended_server_or_an_unconfirmed_resize_blocks_the_drain_and_may_still_start`; `libvirt/suspended-server.sh`.
