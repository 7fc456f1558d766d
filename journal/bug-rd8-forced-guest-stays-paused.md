# RD8. A guest that was paused to force its move stays paused if the agent is down

**Found by** [the record after the last fix](record-at-97772a54.md), twice: once by QEMU's stream, and once in a call without `--p2p`.

**Showed.** virsh's `--timeout-suspend` paused the guest while the source's agent was down. The move failed, and the guest stayed paused until `virsh resume`.

**Cause.** The move's job ends with the agent, while the call stays open. A suspend after that is a user's to libvirt, and the next agent resumed only a guest that was paused under the job.

**Fix.** The proxy already marks its caller's suspend, whether or not an agent runs. As it ends a move whose guest has stayed, the agent resumes a guest with that mark.
The mark now has a text, since the agent makes an empty one for every guest of a cloud, whose tenant may have paused it since.

A resume by the proxy was the other option. It would not work once the proxy or libvirtd had died too.

**Test.** `proxy/forced-without-agent.py`, by both carriers, failed before. With `other`, someone else's suspend stands.
