# RQ6. A guest ran nowhere once libvirt had missed the start of its postcopy

**Found by** the tester who checked a record of requests against the promises.

**Showed.** In a call that was passed on, the source's libvirtd died just as QEMU switched to postcopy. The destination's copy ended unused, the source's stayed frozen, and the call hung.

**Cause.** The next libvirtd dropped the job, and QEMU stayed in `finish-migrate`, with its postcopy paused. The agent waited for that state to end.

**Fix.** Such a copy counts as sent, so the usual rule decides on it. If it is to run, [L38](bug-l38-blocker-freezes-a-failed-stream.md)'s way out of that state resumes it.

That QEMU kept its paused migration, under 10.0 and 11.1, so each later move failed until the domain was restarted. Such a call now has [no postcopy](no-postcopy-when-passed-on.md).

**Test.** `proxy/no-postcopy.py`, and `proxy/libvirtd-restarts.py switch` with a proxy of the last release.
