# The package, and trying it as a new user would

**How it is built.** `cargo-deb` would have to be compiled on every fresh machine, and `debhelper` wants every library as a Debian package.
A short script around `dpkg-deb` needs only what `build-essential` brings. The price: it is not fit for Debian's archive. Lintian gives no
error or warning, but for one that is overridden with its reason. The copyright file names each linked library's licence, without its text.

**Configurations are examples, not conffiles.** One package serves hosts, controllers and operators' machines. With both files in `/etc`
everywhere, neither the units nor `decant doctor` could tell what a machine is meant to be. Now a file's presence says it.

**The agent's unit is deliberately bare.** Guests live in its control group, so it has `KillMode=process`. `RuntimeDirectory=` would delete
the handover's records at every stop.

**How we know that the documents work.** `make try-package` boots three debootstrapped machines with systemd, and runs the `sh` blocks of
`docs/install.md` and `docs/runbook.md` over ssh, with real reboots of the containers. They share one kernel, have no KVM, and have no
network beyond their own, so the "patch" upgrades nothing. It takes minutes and needs root, and is not part of `make test`.

What the first try-outs found:

- A minimal Debian has no `make`, and no `curl` for the command that the Makefile printed for getting Rust.
- The doctor passed a host on which no VM could start: the container's system call filter refused `pidfd_getfd`. We had guessed that being
  root and creating a userfaultfd covered privileges. It now tries that call too.
- The first progress lines promised "31 MiB left at 40 Mbit/s, about 6.6 s" for a postcopy that took 60 ms, since the rate was that of a
  capped precopy. The time left is now shown only while the rate holds.

## From the README alone

Each root was a minimal debootstrap, given only the source and what it takes to reach the package mirrors. Builds shared 16 busy cores.

| root | Rust | commit | `make demo` | `make test` | package |
| --- | --- | --- | --- | --- | --- |
| Debian 12, a user with sudo | Debian's 1.96 | 21134da | ok | one failure, the first below | |
| Debian 12, root, no security updates | 1.95, copied in | 17a141a | ok | 338 passed | `make try-package` passed |
| Debian 13, root, not clean: mended as we went | Debian's 1.96 | 17a141a | ok | one failure, the second below | installs |
| Debian 13, a user with sudo | Debian's 1.96 | b4ba145 | ok | 343 passed, in 12 minutes with the builds | |

The second root was told to use rustup, which could not be reached from there. So that command is untried: a toolchain was put where rustup
puts one, and `make` found it with no change to the shell. All roots ran on one recent kernel.

- **"Debian's Rust is too old" was a wrong guess.** `rustc` is, but the security updates carry `rustc-web`, for building browsers. A machine
  with no Rust now gets that, and the advice remains for the rest.
- **Debian 13 could not run the tests.** The QEMU script knew only 12, and the Linux guest needed a renamed library and uncompressed modules.
- **`make test` left etcd and Prometheus running,** and enabled, as a container with systemd showed. Stopping them afterwards would leave them
  listening for a while, and unpacking them elsewhere needs a `PATH` that sudo resets. Their units are now masked before they are installed.
- **A silent destination was refused as "no room".** A test restarted an agent and at once sent a VM there; under load the controller had
  not heard it yet. Clients retry "unavailable", which is what the documents promise for a silent host. The controller was mended, not the test.
- **The lab's cut between a controller and etcd leaked.** It dropped packets by their socket's group. A closed socket has none, so a write
  that had timed out was sent again by the kernel, and got through: in a trial of the rule alone, after 1.5 s. The test of a cut-off leader
  then found a move that it had ruled out, in 8 of 24 runs on Debian 13. The cut now remembers ports, and 0 of 24 failed.

Using the command as a newcomer found words that misled. A precopy that could never end promised "about 1.4 s" for 20 s; it now shows the
guest's rate of writing. The doctor called "0 of 2 passed" ok. `decant drain` got no hint of `decant host drain`. The runbook had a row for a
move that never ends, though such a move gives up.
