# R7-LM3. An agent's start takes the square of its domains

**Showed.** An agent was killed in a guest's postcopy, and at once started again. Beside 100 domains that had arrived there, that took 12 to 20 s, and the guest stood still throughout. With 250 it took 148 s, and with 10 under 2 s.

**Found by** an outside test of limits.

**Cause,** as read. `recover` calls `check_accounted_for` for each VM, before `engine.recover`. For a domain each call runs `ram_mappings`, which lists every descriptor of every process.

**Open.** No fix has been tried yet.

**Test.** `libvirt/slow-restart.sh` is expected to fail.
