# The package, and trying it as a new user would

**How it is built.** `cargo-deb` would have to be compiled on every fresh machine, and `debhelper` wants Debian's own Rust, which is too old.
A 30-line script around `dpkg-deb` needs only what `build-essential` brings. The price: it is not fit for Debian's archive, and lintian
misses a changelog and a copyright file.

**Configurations are examples, not conffiles.** One package serves hosts, controllers and operators' machines. With both files in `/etc`
everywhere, neither the units nor `decant doctor` could tell what a machine is meant to be. Now a file's presence says it.

**The agent's unit is deliberately bare.** Guests live in its control group, so it has `KillMode=process`. `RuntimeDirectory=` would delete
the handover's records at every stop.

**How we know that the documents work.** `make try-package` boots three debootstrapped machines with systemd, and runs the `sh` blocks of
`docs/install.md` and `docs/runbook.md` over ssh, with real reboots of the containers. They share one kernel, have no KVM, and have no
network beyond their own, so the "patch" upgrades nothing. It takes minutes and needs root, and is not part of `make test`.

What the try-outs found:

- A minimal Debian has no `make`, and no `curl` for the command that the Makefile printed for getting Rust.
- The doctor passed a host on which no VM could start: the container's system call filter refused `pidfd_getfd`. We had guessed that being
  root and creating a userfaultfd covered privileges. It now tries that call too.
- The first progress lines promised "31 MiB left at 40 Mbit/s, about 6.6 s" for a postcopy that took 60 ms, since the rate was that of a
  capped precopy. The time left is now shown only while the rate holds.
