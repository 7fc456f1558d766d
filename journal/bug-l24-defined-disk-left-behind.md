# L24. A disk that only the definition named was left behind

**Showed.** After `virsh attach-disk --config`, or a `detach-disk` without it, a drain moved the domain and its definition, but not that local disk.
At its next start the domain opened another customer's file of that path, or the stale copy that it had once left there.

**Found by** a tester of domains as operators use them.

**Cause.** The plan of a move looked only at the running domain's disks. The engine refused that definition, which only sent the domain by the fallback.

**Fix.** What only the definition names is treated as if the running domain had it: proven if it is shared, compared if it is local and only read, and a bar otherwise, since no migration copies it.
That covers the backing files in its header, and a local kernel or firmware. A listed image that does not exist yet is passed over. The fallback plans once more when it has locked the definition.
The proxy does the same if the source's definition goes along; one that the caller has written is the caller's affair, as with Nova.

**Cost.** An ISO that was ejected without `--config` now counts as if it were still in the drive. A marked image has a new optional field, `only_defined`.
A caller of the proxy that is not peer to peer can have no such image proven: it is refused for a writable one, and the others are passed over.

**Test.** `l24_…` in `crates/vmm/src/libvirt/disks.rs`. In `checks/findings`: `libvirt/defined-disk.sh`, `libvirt/defined-shared-disk.sh` and `proxy/defined-disk.py`.

**A tester** of the fix moved domains by both engines after an eject, a change of medium and a detach without `--config`, and none was refused. The four regression cases passed 8 times each under load.

**A way round it,** found by that tester: with `virsh migrate --persistent --xml` and no `--persistent-xml`, the proxy took the definition for the caller's, but the source's goes along.
If the caller's XML had a disk at another path, only that was proven, and the next start opened the old one. Where the move was left to libvirt, no image that only the definition names was proven either.

Now only `persistent_xml` makes a definition the caller's. Without it, a move is refused if the caller's XML gives other images to a disk that the definition names.
That costs a caller whose old path is right on the destination too: it must pass both XMLs, as Nova does. Where the move is left to libvirt, the same holds for a transient domain.
The tests are `l24_…` in `crates/vmm/src/libvirt/uncopied.rs`, `proxy/redirected-definition.py` and `proxy/defined-disk.py libvirt xml`.

**A tester** of the fix moved a domain with a backing file and an ISO as Nova does, and by `virsh migrate --persistent` with and without `--p2p` and `--xml`, also as a transient one, and the proxy refused none. `defined-disk.py` is as strict as it was.
But only disks are compared: if `--xml` gives the UEFI variables another path, the next start has blank ones (`libvirt/redirected-nvram.sh`, 3 of 3 runs).

That is mended: such a move is refused too if the caller's XML has another path for UEFI variables, a TPM's state or an NVDIMM. `libvirt/redirected-nvram.sh` failed before; it covers only the first, by libvirt's own migration.

**A tester** of the fix moved a UEFI domain whose `--xml` was unchanged or had another console log, and the proxy refused neither. `redirected-nvram.sh` passed 8 times under load.
But if the variables have a path of their own and `--xml` gives none, libvirt chooses its default, and the next start has blank ones (`redirected-nvram.sh unnamed`, 3 of 3 runs).

That is mended too: an XML with no such path passes only if the domain has libvirt's default one (`redirected-nvram.sh unnamed`, which failed before).

**A tester** of the fix saw `unnamed` refused, and a domain with the default path arrive with its variables. But the default is told by its ending alone, so with variables at `/var/x/qemu/nvram/web_VARS.fd` the same move passes, and the next start has blank ones (3 of 3 runs). By reading, it was so before.
`redirected-nvram.sh` is as strict as it was; that was only read.

The whole default path is now compared.

**Left open then, and since fixed: `redirected-nvram.sh lookalike` must now pass.** A tester of that found that the extension is not compared: variables in libvirt's directory with the default name, but as `.bin`, are still left behind (`libvirt/redirected-nvram.sh lookalike`, which is expected to fail). No fix was tried.
