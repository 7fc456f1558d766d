# EV5. The cancel of QEMU's stream aborted someone else's job

**Showed.** A backup that had waited for the move's job began, and was ended at once.

**Found by** the tester of domains' everyday life.

**Cause.** The abort was repeated every 20 ms, and ends whatever job the domain has.

**Fix.** The source cuts its own relay, which can end nothing else. It aborts only a job that is still an outgoing migration 2 s later, or one that goes round the relay.

**Test.** `checks/findings/libvirt/cancel-undoes-a-command.sh backup by-stream`.
