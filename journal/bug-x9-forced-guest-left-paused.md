# X9. A guest that was paused to force its move through was left paused

**Showed.** After `virsh suspend` or Nova's force-complete, a move that failed in precopy left the guest paused on the source.

**Found by** the reviewer of the proxy, in the review of 1d217ea.

**Cause.** A source that had not reached its own pause only closed the job's connection, and libvirt then resumes nothing.

**Fix.** The job is cancelled ([X4](bug-x4-declined-job-in-the-way.md)), which resumes it. If the job was lost with libvirtd or the agent, a guest that is still `paused (migrating)` is resumed under a new one. Other pauses are left alone.

That now holds only for a suspend by the move's own caller: see [A13](bug-a13-suspend-undone.md).

**Test.** `checks/findings/proxy/forced-pause.py`. `proxy/left-paused.py` is the first case.

**Second reader.** Suspended a guest while its destination was being prepared, and then restarted libvirtd. The move was refused, and the guest stayed paused, as its operator had asked.
