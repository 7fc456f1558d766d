# A refusal is final

**Problem.** The proxy tried the engine, then QEMU's stream, then libvirt's own migration, and nearly any error led to the next. The last had checks of its own, and fewer on a host with no agent.
So each new check of the destination's was void under the proxy until someone repeated it. L27, L33, L45, GU8 and GU12 all lost data that way.

| option | verdict |
| --- | --- |
| Repeat each missing check | It is what had been done five times. |
| Pass no call on | It ends the most. But `virsh migrate` without `--p2p` calls Prepare and Finish itself, so no move of decant's can serve it. |
| **Two types of error, and one admission** | Taken. No error converts to "cannot carry", and a call that is passed on runs the very function that decant's own moves run before Prepare. |

The destination says "cannot carry" with the kind `no-room`, and every refusal with `conflict`, which the last release's source takes for final too.

## What an admission cannot see to

| harm | options | taken |
| --- | --- | --- |
| libvirt deletes a TPM's state, on either host, and QEMU's stream misses writes to flash | A placeholder, or `persistent_state` in the XML, saves only the destination's TPM. Flash needs a step in the pause. | Such a domain is never passed on. |
| Without `--p2p`, Prepare comes before any agent hears of the move, and truncates logs | Refuse every domain with a log; or change Begin's reply. | Begin's reply has `append='on'`, and the admission follows at Perform. |
| QEMU opens another file than was proven | An arrival that is left paused could be checked after Finish. But that Finish waits for postcopy's last page, and without `--p2p` the caller chooses its flags. | The agent checks the waiting QEMU's files, and their paths five times a second, and ends it. |

A mount after the last look is left to [a library in that QEMU](bug-l6-guest-moved-onto-another-disk.md).
