# L36. One domain on hung storage hid every other from the agent

**Showed.** The agent started while one domain's storage hung. No domain that started later was found.

**Found by** a tester of the fix for [L26](bug-l26-swapped-images.md).

**Cause.** The survey took "its storage does not answer" for a reason to use the fallback, and asked libvirt with a Begin. That hung in libvirtd with the domain's job.
Every later call for that domain's XML failed after 30 s, and one such error failed the whole scan.

**Fix.** After that verdict the domain is listed as one that cannot move, with no Begin. A domain that the engine declines before it looks at its files has its images tried before Begin.
A domain whose job libvirt gives up waiting for is listed so too, and the scan goes on; no script tests that. Each keeps its host from being `drained`.

**Cost.** A helper process before each Begin of the survey, and up to 15 s once for an image that hangs.

**Left open then, and since fixed: `survey-on-hung-storage.sh held` must now pass.** If a call hangs with a domain's job all the same, as another caller's can, each of the survey's calls for that XML waits 30 s. With such a job, a new domain was not found within 70 s.

**Test.** `libvirt/survey-on-hung-storage.sh`, with no argument and with `fallback`. Both failed before. With `held` it is expected to fail.

**A tester** of the fix found that script stricter than it was. With no argument and with `held` it gave the same verdict 8 times each under load, and `fallback` passed once.
