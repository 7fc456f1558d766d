# PX9. An old move's abort answered Nova's poll of the next

**Showed.** Nova's monitor failed in precopy, aborted the move, and polled no more. It recorded the next move as cancelled, and rolled back while the proxy completed it. With local disks the guest then ran nowhere.

**Found by** the tester of the connectors.

**Cause.** The proxy kept a job's end until its caller had polled it. Nova keeps one connection, and its first poll of a move comes before its Perform call.

**Fix.** Once a call has returned, its end answers only for a domain that cannot be about to move: libvirtd says that it has no QEMU here, or its copy is held. Any later move of the domain voids it, and a success stands in for a dead libvirtd for 30 s only.
A time limit alone, or forgetting the end at the caller's next lookup, would each have left a window.

**Cost.** A cancelled call returns only after its caller's next poll, or 2 s, so that Nova still records `cancelled`. After a later poll it records `failed`, as under stock libvirt.

**Test.** `an_end_that_was_never_polled_does_not_answer_for_a_guest_that_runs_here` and `a_failure_hides_libvirts_job_only_if_that_holds_the_copy`.
