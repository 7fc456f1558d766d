# C5. The guest stays paused while the source's agent is down

**Showed.** The agent died between the pause and the commit, and was down for 20 s. So was the guest. That window is milliseconds as a rule, and up to 10 s with postcopy forbidden.
systemd restarts an agent that crashed, but not one that was stopped, or cannot start.

**Cause.** Only an agent resumes a guest, and the limit on the pause is its own timer.

**Test.** `core/dead-agent-in-pause.sh`, which `checks/findings/open` expects to fail.

**Still open.** No fix was tried. A guard process could resume the guest, but the commit must then be a compare-and-swap on the step, or an agent that thaws commits a guest that runs.
