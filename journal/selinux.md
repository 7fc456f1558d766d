# Moving under SELinux

## The problem

A default RHEL host runs each QEMU as `svirt_t`, with two categories of its own. The engine refused every domain with such a label: 6 of 31 real ones.
A source's QEMU must take `/dev/userfaultfd` from the agent. A destination's must also load the library, and make files for its RAM.

## The options

| for | option | |
| --- | --- | --- |
| The device | A rule for the host's node | Every QEMU could then open it at any time. Not built. |
| | **A nameless node with that QEMU's categories** | Chosen. libvirt gives it any other device in that way. |
| The RAM's files | **A directory labelled like `/dev/shm`,** bind-mounted below `/run/libvirt` | Each file gets its maker's categories. |
| The library | **`/usr/lib/decant`,** as under AppArmor | It inherits `lib_t`. |
| Whether a policy allows the engine | Go by the distribution's name | Wrong as soon as a module is loaded. |
| | Try it | Each first move would fail, and no dry run could tell. |
| | **Ask the kernel,** through `/sys/fs/selinux/access` | Chosen. The answer names the missing rule. |

Debian's policy lets no QEMU make a userfaultfd, whatever the device's label. So it needs `packaging/decant.cil`. The package does not load that, since it is the operator who widens a policy.

## A disk that Prepare takes away

On shared storage that keeps labels, Prepare gives the disk the waiting QEMU's categories, and the running guest loses it. That was seen on a tmpfs.
So each host that enforces labels refuses such a move before Prepare, for either carrier. It goes by the mount's `seclabel` option.

## Wrong guesses

- **That Debian's policy, with no module, would leave QEMU's stream.** It denies even an unconfined service the `ioctl` on its own userfaultfd, so the agent's check of the kernel fails. That said that the kernel lacked a feature; it now names SELinux.
- **That a stock domain would start under Debian's policy.** With libvirt 11.3 it denies libvirtd the unmount of `/dev`, and a console's log by either handler: QEMU's write to virtlogd's pipe, and libvirtd's relabelling of the file.
  `checks/findings/libvirt/lib/nested.cil` has what the test adds for those, and for the nested machine's unlabelled `/usr`. That is mounted by another type than the agent's, so that its rule cannot hide a denial of the agent's descriptors.
- **That `allow svirt_t self:anon_inode create` was narrow.** With it QEMU went on to make an io_uring. So the userfaultfd has a type of its own.
- **That a QEMU clears its own way.** After one failed Prepare, the next move failed too: its QEMU could not remove a socket that bore the last one's categories. The agent now does.
- **That a library with the right label gets loaded.** Without `noatsecure` from libvirtd's type to QEMU's, the loader runs in secure mode and ignores `LD_PRELOAD`. Policies do not log that denial, so only the look at QEMU's mappings showed it.
  The module allows it, and the agent asks for it. In secure mode the loader does take a set-user-ID library from its own directories, which would need no rule; that was not tried.
- **That the agent's categories do not matter.** An accepted socket gets its caller's, so a QEMU could not read from an agent that had them all. A service has none. Connecting with QEMU's label would end that; it was not built.
- **That a QEMU may connect to a socket of its own label.** Debian's policy denies `connectto`, so the mirror could not reach the relay. The module allows it.

## In the nested machine

A command's first TLS handshake took 4 s of emulated CPU, and timed out, so the tests use no TLS. The runs there found [L42](bug-l42-libvirt-forgets-an-arrived-guest.md) and [L43](bug-l43-slow-source-taken-for-silent.md).
