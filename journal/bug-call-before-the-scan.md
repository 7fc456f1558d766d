# A call was refused for a domain that a busy agent had yet to list

**Showed.** In an emulated machine on a loaded host, the first move of a new domain failed with "this host has no VM", four times in six.

**Found by** the rerun of [CL4](bug-huge-pages-turn-private.md)'s script.

**Cause.** The agent waited 5 s for its own scan, whatever libvirt showed.

**Fix.** It waits for up to 60 s while libvirt says that the domain is active.

**Cost.** The refusal of an active domain that is never listed takes that long.

**Test.** `proxy/slow-scan.py`.
