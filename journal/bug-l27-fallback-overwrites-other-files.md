# L27. libvirt's own migration overwrote another domain's UEFI variables or NVDIMM

**Showed.** With no fault. A renamed UEFI domain keeps its NVRAM's path, and a drain wrote its variables over those of the destination's domain of the old name. A running domain's NVDIMM got another's contents in the same way.

**Found by** a tester of libvirt's clients.

**Cause.** [L7](bug-l7-drain-overwrites-another-disk.md)'s, for files that are no `<disk>`. QEMU migrates flash and NVDIMMs as RAM, and its destination writes them to whatever file the XML names. Only the engine asked whose that was.

**Fix.** The source lists what the domain writes beside its disks: NVRAM, writable firmware, mapped files, a TPM's state if the XML places it, and the files and logs of character devices.
The destination refuses the move if another of its domains names one, as the engine does. The dry run asks too, and so does a move that the proxy leaves to libvirt. [L28](bug-l28-fallback-corrupts-shared-nvdimm.md) bars an NVDIMM altogether.

**Cost.** One read of each domain's XML on the destination. `FallbackOffer`, `Needs` and `GrantedDisks` have a new optional field, `overwritten_files`.

**Limits.** A file that no domain names is overwritten: a domain leaves its variables behind, and must be able to come back to them. Files are compared only before the move.
Under the proxy, a caller that is not peer to peer has had libvirt open the logs by then.

**Test.** `l27_no_file_of_another_domain_is_overwritten`, `l27_ordinary_domains_take_nothing_from_each_other`. `checks/findings/libvirt/nvram.sh`, with and without `proxy`, and `nvdimm.sh` failed before; `nvram.sh control` moves a UEFI domain.

**A tester** of the fix moved ordinary UEFI domains to and fro, with console files, a shared CD and a rescue definition, and none was refused. Variables were still overwritten if two domains with one path arrived side by side (`nvram-side-by-side.sh`),
if only the definition of a running domain named the file, if the path had a link, or under the proxy while the destination's agent was down (`nvram-unseen.sh definition`, `link`, `proxy`).
The engine had the first three gaps too (the same scripts, with `engine`).

**Second fix.** Each arrival, by the engine, the fallback or the proxy, reserves its files until it has ended, and is compared with earlier reservations and then with libvirt's list. A running domain's definition is read too.
Paths are followed, and files compared by inode. Another domain's disks are compared only by their paths, and its files in the shared storage are followed only if the arriving domain has one there, so that storage that hangs delays no other move.
With no agent at the destination, the proxy's source reads that host's domains by the caller's URI.

**Its cost.** Two reads of each running domain's XML, which the engine makes twice, and two storage helpers for each arrival. With no agent, two runs of `virsh`. The fallback's record has a new optional field, `overwritten_files`.
A proxied move that never reaches Prepare keeps its files from other domains for 10 minutes. A restarted agent renews only the fallback's reservations.

**Its tests.** `l27_a_link_does_not_hide_whose_a_file_is`, `l27_an_arriving_domains_files_are_kept_for_it_until_it_is_done`, and those scripts, which failed before.

**Open,** under the proxy with no agent of this release on the destination. libvirt has no call that follows a link there (`nvram-unseen.sh proxy link`) or reserves a file (`nvram-side-by-side.sh proxy`), and a caller that is not peer to peer gives no URI (`proxy direct`).
To refuse all those moves would stop nearly every one to a host with no agent, since most domains have a console's file. A controller sends no domain to an earlier release.

**A tester** of the fix, the second one, moved UEFI domains after a cancel, to and fro, eight in a drain, in a namesake's place, and by the proxy to a host with 300 domains and no agent. None was refused; no TPM was tried.
But storage outside `directories` that hangs under another domain's console file delays an arrival by 15 s, which the proxy's source takes for a missing agent. The paths after it are then not followed, so variables behind a link are overwritten (`nvram-behind-a-hang.sh`).

**That is mended:** a path whose storage does not answer refuses the arrival, and the message names it. `libvirt/nvram-behind-a-hang.sh` failed before.
It costs such moves: while another domain's UEFI variables or console's file hang, no domain with a file of those kinds can arrive.

**A second reader** of that found the variables still overwritten under the proxy (`nvram-behind-a-hang.sh proxy`). An agent closes a host's connection after 10 s, so the refusal never reached the source, which went on as if there were no agent.
The source now refuses a domain with such a file if it has reached the destination's agent and got no answer. That script failed before.
It costs such a move if that agent is slower than 10 s, dies just then, or rejects the source's certificate.

**A tester** of the fix saw `nvram-behind-a-hang.sh proxy` refused with the new message, and `nvram.sh proxy` pass, once each. By reading, the former script is as strict as it was, but it passes whatever the reason for a refusal.

**A call that is passed on** needs an agent on the destination now, and goes through [the one admission](refusals-are-final.md) (`proxy/admission.py log`, `nvram-unseen.sh proxy link` and `direct`, `nvram-side-by-side.sh proxy`).
