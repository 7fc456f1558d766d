# MX4. A domain that an agent of 0.2.0 had shut down stayed off after a restore

**Showed.** A drain shut a domain down, its host was upgraded and rebooted, and the store was put back. The domain never started.

**Found by** the tester of mixed releases.

**Cause.** 0.2.0 keeps no list of such domains, and the upgraded agent was never given the store's.

**Ended** with [the support for 0.2.0](one-release-back.md).
