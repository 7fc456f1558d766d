# FS1. Running domains were called `failed` before their agent's first scan

**Found by** [a rollout on separate machines](power-loss.md). A host lost power, and autostart brought its 15 domains back. Its agent came up 11 s after the first of them, and answered a second before it had scanned them. For 0.6 s the controller listed them all as `failed`, which invites a second start.

**Cause.** After a reboot the agent has no records, so only its first scan tells of a domain. The report said `busy`, which keeps a host from passing for empty, but the list of VMs went by the report's word at once. With a libvirtd that hangs, the wrong answer would have lasted.

| option | verdict |
| --- | --- |
| The agent answers only after its first scan | A libvirtd that hangs would keep it from answering at all. |
| `unknown` whenever the report has no scan | An agent of 0.3.0 never has one. And a host with no QEMU knows that its domains are dead, whatever libvirtd does. |
| **The agent says that it has a QEMU of libvirt's which it has yet to list** | It reads libvirt's pid files for that, as it does to refuse a drain. The host's domains are then `unknown`. |

A domain that is started later is `failed` until the agent hears of that start, like any that an operator starts again.

**Test.** `a_domain_that_autostart_may_have_started_has_not_failed_before_its_hosts_first_scan`.
