# X2. Nothing could resume a whole, paused copy

**Showed.** Under the proxy, the destination died between the commit and its resume. The source had every page, and the guest had never run elsewhere. Neither `virsh` nor a controller could resume it. K17 is the same bug.

**Found by** the reviewer of the proxy, in the review of 1d217ea; also by the audit of known issues.

**Cause.** With no timeout ([X1](bug-x1-lost-host-never-reported.md)) the copy never became `held`. And only a controller could resolve a held copy, which such hosts do not have.

**Fix.** The copy is held after the timeout. `decant vm resolve NAME --resume|--discard --local` resolves it through the agent's socket for the proxy, which only root can open, and is in the audit trail.
A plain Resume does not count as the operator's word, since Nova sends one by itself. The agent first asks the destination, as a controller would: it refuses to resume a copy whose guest ran there, and to touch one whose pages are still needed.

**Cost.** One new request on that socket. The guest stays paused until an operator comes, which one copy demands.

**Test.** `checks/findings/proxy/held-copy.py`, with `whole` and with `stale`. `whole-copy-stuck.py` first showed it.

**Second reader.** Read the objections against each step of the destination, and ran `held-copy.py whole`. Nothing found.
Without the objections `held-copy.py stale` fails: the agent tries to resume the stale copy, and only the disk's lock stops it.
