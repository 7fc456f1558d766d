# An order to resume counts for one request

**Problem.** `vm resolve --resume` stored `Resuming`, and the next agent obeyed it. By then the removed destination could be back with the guest running ([H29](bug-h29-resume-not-repeated.md); `host/resume-not-taken-back.sh restart` ran two copies).

| option | result |
| --- | --- |
| Try again each second | Tried before, and undone: it runs the second copy sooner. |
| Go back to `Held` after any failure | Wrong. The VMM may have obeyed, and a `Held` copy serves its pages again after a restart, by then changed. |
| Keep `Resuming`, and only ask the VMM | Chosen. |

The agent first waits until the VMM serves it, so a frozen one fails the request with the copy still `Held` and nothing in its queue. After that, `Resuming` means only "may have run".
QEMU and libvirt can say whether the guest runs. The attach protocol cannot, so such a VMM is paused again. A guest whose RAM file shows that this attempt never committed needs no order.
The first draft took any step on the RAM file for that proof, though it could be an earlier attempt's.
