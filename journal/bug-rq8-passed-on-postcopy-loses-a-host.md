# RQ8. A passed-on postcopy that loses a host is never ended

**Found by** a reader, and shown by the tester who checked a record of requests against the promises.

**Showed.** After the source's power cut the guest stays `running (post-copy failed)` on its destination, with pages missing. After the destination's, the source's copy stays paused, and is not listed as held. `virsh destroy` ends either.

**Cause.** A passage leaves a broken postcopy to its caller, who may recover it.

**A fix that failed.** A source whose QEMU had ended told the destination, which was to end the guest if QEMU said `postcopy-paused`. It failed in 6 runs of 6: libvirt's Finish still had the domain, so the question timed out after 30 s.
libvirt's own state is no proof that a page is missing, since it says the same of [a postcopy that goes on](bug-rq7-call-fails-in-a-live-postcopy.md).

**Fix.** Such a call has [no postcopy](no-postcopy-when-passed-on.md).

**Test.** `proxy/no-postcopy.py`, and `proxy/passed-on-host-lost.py source` and `destination`.
