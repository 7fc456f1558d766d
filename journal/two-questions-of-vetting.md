# Vetting asks two questions

## The problem

One list said both what is safe to give to a root libvirtd and what the engine has moved. It took none of 31 real domains, and QEMU's own stream, which now also gives a peer's XML to libvirt,
could not use it: most of what that stream is for was refused as untested.

## The options

| option | |
| --- | --- |
| Two lists | They would share nine tenths of their words, and drift. |
| What is safe, less a list of what the engine cannot carry | A new word in the safe list would reach the engine untested. And the engine could never take what needs trust, such as a channel's socket in a cloud's own directory, which 11 of the 31 have. |
| **One list, with two marks** | `~` for what only the stream carries, and `^` for what needs trust. What is not listed fails both. |

A file outside `directories`, another emulator and another bridge fail both questions, trusted or not, so the engine refuses the hostile XML that it did before. A macvtap needs its card to be
named in `interfaces`, since the default of `*` would hand a peer the host's own network. A socket may replace only a socket.

## What testing the kinds taught

- Debian's cloud kernel has no drivers for most emulated devices, so these guests boot the ordinary one.
- With postcopy merely forced, a small emulated guest had all its pages before it resumed. The lab now ends a slow precopy by hand, and checks that the postcopy happened.
- libvirt leaves i440FX's own controllers out of a migration's XML, and puts them back in other places. That is the one change that a definition shows.
- libvirt refuses to migrate a `qemu-vdagent` channel under QEMU 10.0, so that is not the engine's.
- Open vSwitch in user space drops a veth's packets that have no checksum yet, unless `userspace-tso-enable` is set.
- With the last copy of video memory left out of the pause, on purpose, the `usb` kind failed with `lab: FAIL bochs`. A guest that had no TPM failed that check too.
