# R7-LM3. An agent's start takes the square of its domains

**Showed.** An agent was killed in a guest's postcopy, and at once started again. Beside 100 domains that had arrived there, that took 12 to 20 s, and the guest stood still throughout. With 250 it took 148 s, and with 10 under 2 s.

**Found by** an outside test of limits.

**Cause.** `recover` called `check_accounted_for` for each VM, before `engine.recover`. For a domain each call ran `ram_mappings`, which lists every descriptor of every process, and reads each QEMU's map.

**Fix.** One such look serves all the VMs. Beside 100 domains the start now takes 1 s.

**Test.** `libvirt/slow-restart.sh`. It measures time, so only `make findings` runs it.
