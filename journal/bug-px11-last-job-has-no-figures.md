# PX11. After a move by the engine, the source's last job had only zeros

**Showed.** `virsh domjobinfo --completed` said that no memory had been sent.

**Found by** the tester of the connectors, as a lead.

**Cause.** libvirt sends nothing in such a move, and the proxy mended only the figures of a job under way.

**Fix.** The proxy keeps the figures of its last 1,024 moves, and gives them where libvirt's record is of a migration with no memory. The destination still shows no last job.

**Test.** `the_last_job_has_the_engines_figures_unless_libvirt_has_its_own`.
