# SK13. A dead agent's last bitmap stayed in the guest's QEMU

**Found by** the seeds' soak, seed 590115.

**How it showed.** The source's agent was killed as it added a seeding's bitmap. The guest stayed, and kept `decant-seed-b`, on which its next seeding would have failed once.

**Cause.** The guard swept, and removed the marker. The agent's last command reached QEMU only after that.

**Fix.** If the marker's agent is dead, a first sweep only renames it. The next agent's survey sweeps again, and removes it. An agent that only stood still already marked again by itself.

**Test.** `files/left-by-a-failed-move.py bitmap` holds that command until the guard has swept.
