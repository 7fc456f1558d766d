# C4. A source whose pages were gone never said so

**Showed.** The source's QEMU died in postcopy, and its anonymous RAM with it. Its agent knew, and went on pinging. With no postcopy timeout the guest hung on
the destination for ever. With one, the loss showed only at the timeout, and the message blamed the MTU (L17, K32).

**Found by** the reviewer of the state machines and the link, in the review of 1d217ea; also by the reviewer of libvirt's domains and by the audit of known issues.

**Cause.** After the commit the source ignores every failure of its own, since none may resume the guest. That included the one after which it has nothing to serve.

**Fix.** A read that fails for good gives the handover `PagesLost`. From then on the source tells its step as `Lost`, with the reason, on every control connection.
It stays `Committed` itself until the destination answers, since a guest that already has all its pages ignores the news and completes. A dead VMM alone
does not count, because a RAM file outlives it. A held copy whose pages are gone stops serving, and says the same.

**Cost.** None. Every release understands the message.

**Test.** `engine/tests/engine/regions/source.rs`: `a_source_whose_vmm_has_died_in_postcopy_says_so`. The simulator also draws it.

**Second reader.** Ran `libvirt/source-destroyed.sh` and `proxy/source-copy-dies.py` through libvirt. The loss is told at once, with its cause.
