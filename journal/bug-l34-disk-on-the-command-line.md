# L34. A disk on QEMU's command line was not proven

**Showed.** A domain had a disk by `-drive` in its `<qemu:commandline>`. A drain moved it by the fallback, and the guest ran on the destination's other file of that path.

**Found by** a tester of domains as operators use them.

**Cause.** Only `<disk>` elements were looked at.

**Fix.** An option there that can give the guest storage bars the move, under the proxy too, unless `vouched_servers` lists its value. A proof would have to parse QEMU's options as QEMU does.
The arguments are read, and not QEMU's block nodes, since the definition counts too.

**Cost.** Such a domain needs that setting even if its disk is shared.

**Left open then, and since fixed: `commandline-disk.sh wrapper` must now pass.** A disk that a wrapper in `<emulator>` adds: the guest moves onto the other file (`commandline-disk.sh wrapper`, which is expected to fail).

**Test.** `l34_…` in `crates/vmm/src/libvirt/disks.rs`, and `checks/findings/libvirt/commandline-disk.sh`.

**A tester** of the fix found that the script asserts what the finder's did, and fails without the fix. By reading, an image given as a bare argument, with no option, is not seen.
