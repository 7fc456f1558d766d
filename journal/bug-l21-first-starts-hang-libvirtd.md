# L21. Domains that arrived side by side hung a fresh libvirtd

**Showed.** In the domains' soak, with virtlockd. A drain sent three domains within 150 ms to a host that had booted 4 s before. One Prepare never returned, and its move stayed after 90 s.
From then on `virsh list` hung there, and the host could not be drained. No guest was harmed. libvirtd answered as soon as its child for that QEMU was killed.

**Found by** [the independent check](independent-check.md).

**Cause.** libvirt's. Between its fork and its exec that child calls virtlockd. If libvirtd has never called another daemon, the child must first register the types for that, under GLib's type lock.
Another thread had that lock at the fork, as is likeliest in the first starts, so the child waited for ever. By default libvirtd has called virtlogd by then. So this needs both `lock_manager` and `stdio_handler = "file"`, as the lab has them.

**Fix.** On a host with a `lock_manager`, the agent has libvirtd make one call to virtlockd, by asking it to open virtlockd's socket as if that were another libvirtd's. virtlockd refuses, and libvirtd has the types from then on, so its children take no such lock.
The agent does that whenever it connects anew to list the domains, and for a domain that arrives before then.

One Prepare at a time was not built. Other threads register types too, and the fallback's Prepare comes from the source's libvirtd.

**Cost.** Each such call leaves `Cannot find program 536903814` in both daemons' logs. A frozen virtlockd delays the agent's first list by 10 s.

**Test.** `checks/findings/libvirt/first-starts.sh` makes each child of libvirtd fail that takes such a lock. `engine` and `fallback` fail without either of the agent's two calls.
By hand, 600 calls, three at a time, left both daemons with the descriptors and leases that they had, and the guest running. The first 300 s of the soak that showed it, seed 2551853, then passed; the race is too rare for that to prove much.

**Second reader.** One fault, mended. With virtlockd frozen, the agent hung up on its call after 10 s, and libvirtd then answered nobody: its main loop waited for that call's lock.
The agent now first makes the call to virtlockd itself, which logs one more line, and leaves libvirtd alone if that times out (`frozen-virtlockd.sh`, which failed before).
A virtlockd that freezes between the two calls still holds libvirtd up until it goes on.
With no lock manager no call is made. With virtlockd dead, or the agent's proxy on, the domains were listed within a second. The guest ran on, and a live virtlockd kept its leases. That mend was only read by another.

**A call that failed** was not repeated, so a libvirtd whose virtlockd was dead or frozen as the agent connected stayed open to the hang, even for decant's own arrivals. A tester of the latest fixes found that.
Each arrival now makes the call unless the last one succeeded. Under sanlock, with no virtlockd, that is one more failed call for each arrival. `late-virtlockd.sh dead` failed before.

**Still open.** Starts that the agent does not order, if they come before it has listed that libvirtd's domains, while it is down, or between a failed call and the next arrival: `first-starts.sh no-agent`. That includes moves that the proxy leaves to libvirt. Only libvirt can close that.
Leave `stdio_handler` at its default, which the same test by hand showed to be safe. If libvirtd does hang, kill its child that has one thread and is still named `rpc-libvirtd`.

**A tester.** With virtlockd frozen, libvirtd answered through three restarts of the agent. An arrival then held it up, as a `virsh start` does, and stayed; after the thaw both hosts moved domains again.
One gap, mended above: a call that failed was not made again (`libvirt/late-virtlockd.sh dead` and `frozen`).

**A tester** of that mend found no fault: `late-virtlockd.sh dead` passed five times, four of them on crowded cores, and `frozen` once. `dead` fails on the earlier program.

**Under Debian 12 it is not only the first starts.** The soak (seed 3) hung a libvirtd 9.0 that had started dozens of domains. Its child waited in `g_object_unref`, below `virDomainLockProcessStart`, so for another of GLib's locks,
which the agent's call does not help with. The guests there ran on. The judge called a definition lost, since `virsh list` did not answer, but its file was there.

**The agent now ends such a child,** whoever ordered the start, within 10 s (`workarounds/stuck_child.rs`). It has libvirtd's program and one thread, and waits on a futex, so nothing can ever wake it. That one start fails, and the next works.
Only a host with no agent still hangs: in `arrival-hangs-libvirtd.sh SUITE agent-dies`, which is expected to fail, the agent dies as it asks for Prepare, and libvirtd hangs until the next one ends that child.

**Stock libvirt hangs on the same steps.** `arrival-hangs-libvirtd.sh` keeps one thread of libvirtd inside `g_object_unref` while another forks for an arriving QEMU.
The child and `virsh list` then hang, after decant's move and after `virsh migrate` alike, on Debian 12 and 13. Without virtlockd the domain arrives. A first try held GLib's read-write locks, and hung nothing: this lock is a mutex.
Only Debian 12 has hung without that help. An agent's calls give libvirtd more objects to free, so they may make it likelier, which was not measured.

**libvirt 12.8 refuses the agent's call,** so there a fresh libvirtd's first start can still hang, and the agent then fails it after 10 s. [A test met that.](flaky-tests.md#a-first-start-under-debian-testing)
A lockspace directory in `qemu-lockd.conf` has libvirtd call virtlockd as it starts, in any version. The lab's hosts have one.
Under Debian testing any start can also hang on a third lock, in `g_source_add_poll`: 2 of about 3,000 did so in a loop, if the one that was not traced is counted.
