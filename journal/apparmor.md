# Moving under AppArmor

## The problem

A default Debian or Ubuntu host confines each QEMU with a profile that libvirt writes. An arriving QEMU needs three things that the profile does not name: the preloaded library,
the files for its RAM, and a socket for its devices' state. The source needs nothing.

## The options

| option | |
| --- | --- |
| A file in `abstractions/libvirt-qemu.d` | The usual way, but its rules would hold for every domain, and so let each reach for another's RAM and socket. Not built. |
| A memfd for the RAM | It has no path to allow. But it has no huge pages unless the whole host's `shmem_enabled` is changed, and restoring them by a copy took 0.8 to 1.0 s a GiB for anonymous memory. Not built. |
| Ask for the files in the XML, so that libvirt allows them | That is what [swelled domains](ram-after-a-move.md) later. |
| **Names that each profile allows already** | Chosen. |

Every profile may map `/usr/lib/**.so*`, and may write `/run/libvirt/**/*.tunnelmigrate.dest.NAME` for its own domain's name alone. So the library goes in `/usr/lib/decant`, and the socket and
the RAM files get such names. AppArmor goes by where a link leads, so the agent bind-mounts the RAM's directory below `/run/libvirt` while libvirt starts QEMU.

A socket's path has 107 bytes, and passes through a URI. At first the engine left a long or unusual name to QEMU's stream. Once that stream went through the relay, it needed the same sockets,
so a name with a space could not move at all, and one of 67 bytes passed the check and was too long for the NBD socket. Now the path is percent-encoded, the limit is 66 bytes, and the source's survey says so.

The loader only warns of a library that it may not map, so the destination looks for it in QEMU's mappings.

`checks/findings/libvirt/apparmor.sh` moved a confined guest there in precopy and back in postcopy, with huge mappings and no denial of decant's files.
