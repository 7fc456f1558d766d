# L16. An old managed save image kept a drain from ending

**Showed.** A host had a managed save image of a domain from an earlier stay, and took the domain in. When it left again, the undefine was refused for ever. A `virsh start` there would have restored that old memory.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** No destination looked for such an image, and the source retried every refusal.

**Fix.** A destination that has the image refuses the domain, by the engine and by the fallback, and says what to remove. A source that has one is mended by [X14](bug-x14-undefine-refused.md).

**Cost.** That host takes the domain only once the image is gone. A dry run does not foresee the refusal.

**Test.** `checks/findings/libvirt/managed-save-blocks-drain.sh`.

**Second reader.** The test passed whenever the move failed. It now wants the refusal to name the image.
