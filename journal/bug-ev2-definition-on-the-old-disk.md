# EV2. A snapshot on the destination left the definition on the old disk

**Showed.** `virsh snapshot-create-as --disk-only` on the destination waited for the move's job, and succeeded. The definition named the base, so the next start lost every later write.

**Found by** the tester of domains' everyday life.

**Cause.** The job ended before the domain was defined, so libvirt had no definition to change, and decant then wrote the offered one. The same held for any call that got in round the resume, or after a restart of libvirtd.

**Fix.** The domain is defined within the job. For the gaps that no job can cover, the definition is given the images that the running domain has moved on to since Prepare, as libvirt would have done.
That is done as soon as the agent sees a change, and once more after the define, for a call that was under way. [The options](guest-state.md).

**Test.** `checks/findings/libvirt/snapshot-before-definition.sh`, in five ways, and those in `crates/libvirt/src/pivots.rs`.
