# R7-PG2. A vhost-user disk with `packed='on'` lost requests

**Found by** an outside test of pages. After a completed move by QEMU's stream, the guest's read never returned, or returned its buffer's old contents.

**Cause.** The search for [late requests](big-vm-kinds.md#late-requests) skipped a device whose XML says `packed` or `iommu`, since no backend that answers early has packed rings. But the XML only offers the feature. Such a backend runs with split rings, and answers early as ever.

**Fix.** No disk or file system is skipped. QEMU clears the device's property `packed` if the backend lacks the feature, so the agent reads that. `x-query-virtio-status` would tell too, but aborts QEMU 11.1.2.
`iommu='on'` translates nothing in a domain with no IOMMU. A disk or file system whose rings can really be packed, or are translated, is refused by the examination that both carriers, the proxy and the dry run share. Cards stay as they were: their backends handle each packet whole.

**Cost.** A disk of a backend that has packed rings, as SPDK can, no longer moves with `packed='on'`, even if that backend finishes its requests. We had no such backend to show it with.

**Test.** `backends/requests.sh packed never`. The refusal has only a unit test of its rule, `a_disks_rings_are_plain_unless_its_backend_packs_them_or_an_iommu_translates_them`.
