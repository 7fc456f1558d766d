# RD8. A guest that was paused to force its move stays paused if the agent is down

**Found by** [the record after the last fix](record-at-97772a54.md), twice: once by QEMU's stream, and once in a call without `--p2p`.

**Showed.** virsh's `--timeout-suspend` paused the guest while the source's agent was down. The move failed, and the guest stayed paused until `virsh resume`.

**Cause.** Not traced. Presumably no agent heard that the pause was the caller's, which [X9](bug-x9-forced-guest-left-paused.md)'s fix needs.

**Open, with no attempt and no test.**
