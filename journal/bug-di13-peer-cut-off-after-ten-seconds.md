# DI13. Under the proxy, a destination hung up on its source after 10 s

**Found by** a fixer of the disks, whose test had a destination read a slow export.

**Showed.** The call failed with "no answer from host b; it may have been killed". So would any whose Prepare, or whose comparison of a base image, took over 10 s.

**Cause.** A host's connection stays pending, so that it can be evicted. It was also closed at the limit for a pending connection's first request, though that request was being served.

**Fix.** That limit spares a connection while one of its requests is being served. It can still be evicted.

**Test.** `a_host_gets_an_answer_that_takes_longer_…` in `crates/http/tests/serve.rs`, and `libvirt/copy-places.sh slow-export`.
