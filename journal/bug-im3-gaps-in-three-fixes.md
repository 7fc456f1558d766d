# IM3, IM4, IM5. Gaps in three fixes for a domain's files

**Found by** the tester of those fixes. No release had any.

| | showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| IM3 | A host was `drained` though a guest had just begun to use [its storage](bug-st9-drained-host-serves-disk.md). | Its agent looked every 5 s. | It looks again as it takes the start lock. | `libvirt/network-disk-gaps.sh serves` |
| IM4 | [The hook](bug-l4-source-gets-any-file.md) refused a start for an overlay that the operator had attached. | It judged every disk by the record of the arrival. | It judges only chains with an image that the domain arrived with. | `a_shared_header_names_nothing_…` |
| IM5 | A domain with an escape in its name kept every other off its host. | [The inventory](bug-di12-neighbours-files-unprotected.md) could not parse it. | Control characters are replaced first. | `libvirt/neighbours-files.sh` |
