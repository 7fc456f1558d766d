# L31. libvirt's own migration throttled a guest beyond `--max-throttle`

**Showed.** With `--max-throttle 25%`, a guest that outran its link was throttled by 90% after 25 s.

**Found by** a tester of libvirt's clients.

**Cause.** Any limit above 0 became plain auto-converge, for which libvirt has no maximum.

**Fix.** For a limit below 99%, the source sets QEMU's `max-cpu-throttle` before Perform, and `cpu-throttle-initial` no higher. If the guest stays, it puts QEMU's defaults back. The proxy's caller gives no limit.

**Cost.** Such a move may now fail to converge, as the limit asks.

**Test.** `checks/findings/libvirt/fallback-throttle.sh`, which failed before.

**A tester** of the fix found no fault. A limit of 5% held, and QEMU's defaults were back after a cancel, after a kill of the source's agent and after one of its libvirtd.
