# L27. libvirt's own migration overwrote another domain's UEFI variables or NVDIMM

**Showed.** With no fault. A renamed UEFI domain keeps its NVRAM's path, and a drain wrote its variables over those of the destination's domain of the old name. A running domain's NVDIMM got another's contents in the same way.

**Found by** a tester of libvirt's clients.

**Cause.** [L7](bug-l7-drain-overwrites-another-disk.md)'s, for files that are no `<disk>`. QEMU migrates flash and NVDIMMs as RAM, and its destination writes them to whatever file the XML names. Only the engine asked whose that was.

**Fix.** The source lists what the domain writes beside its disks: NVRAM, writable firmware, mapped files, a TPM's state if the XML places it, and the files and logs of character devices.
The destination refuses the move if another of its domains names one, as the engine does. The dry run asks too, and so does a move that the proxy leaves to libvirt. [L28](bug-l28-fallback-corrupts-shared-nvdimm.md) bars an NVDIMM altogether.

**Cost.** One read of each domain's XML on the destination. `FallbackOffer`, `Needs` and `GrantedDisks` have a new optional field, `overwritten_files`.

**Limits.** A file that no domain names is overwritten: a domain leaves its variables behind, and must be able to come back to them. Paths are compared as they are written, and before the move.
Under the proxy a destination whose agent cannot be asked checks nothing, and a caller that is not peer to peer has had libvirt open the logs by then.

**Test.** `l27_no_file_of_another_domain_is_overwritten`, `l27_ordinary_domains_take_nothing_from_each_other`. `checks/findings/libvirt/nvram.sh`, with and without `proxy`, and `nvdimm.sh` failed before; `nvram.sh control` moves a UEFI domain.

**A tester** of the fix moved ordinary UEFI domains to and fro, with console files, a shared CD and a rescue definition, and none was refused. Variables are still overwritten if two domains with one path arrive side by side (`nvram-side-by-side.sh`),
if only the definition of a running domain names the file, if the path has a link, or under the proxy while the destination's agent is down (`nvram-unseen.sh definition`, `link`, `proxy`).
