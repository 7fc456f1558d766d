# R7-PG8. A domain that only a newer release's engine carries never goes to a host of an older one

**Showed.** A drain from 0.4.0 to 0.3.0 of a domain with an IOMMU failed at every try, and never fell back to QEMU's stream. With a destination of 0.4.0 that domain moves.

**Found by** an outside test of pages.

**Cause.** The destination refuses with `CannotCarry`, and its agent notes only `Untested` for the controller. It will return whenever a release lets the engine carry more.

**Fix.** None has been tried.

**Test.** None yet.
