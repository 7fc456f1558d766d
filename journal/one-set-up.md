# One set-up and one plan

**Problem.** A domain's move was set up in three places. The controller made six calls, and its source opened libvirt's job only in the last, and [examined everything again](lock-first-then-look.md).
The proxy's source opened the job first, and had its own copy of each step. A dry run had a third list of checks, which lacked the vetoes and the engine's own. Disks had two plans.
So a gap could be in one and not in the others, as SS1 was.

## Who carries the offer

Hosts distrust each other, so a destination takes an offer only on a grant. And a fleet upgrades host by host, perhaps under a controller of 0.3.0, since a rollout's own `apt-get upgrade` installs decant.

| | for | against |
| --- | --- | --- |
| The controller grants the attempt to the destination, and the source then calls that itself | Two calls of the controller's | A destination of 0.3.0 knows no such grant, and a source of 0.3.0 makes no such call. So the old path would stay whole beside the new. Every host would need a way to every other's API, and a grant needs an expiry and a fence of its own. |
| A signed order, which the source shows | One call | The same, and the controller's key would sign as well as authenticate. |
| **The source sets up, and the controller carries its one message** | Both releases have the routes already. Each call is fenced as before, and a host's certificate commands nothing. | Three calls, and the job spans two of them. |

The third was chosen by reading; the others were not built. A domain's move now takes three calls in place of six (five with no disk): the offer, the destination's admission, and the order to send.
A source of 0.3.0 needs a fourth, for its marks. A controller of 0.3.0 asks for the marks first, and gets the same set-up from either route.

## The job between two calls

[We had turned this down](lock-first-then-look.md#options): a controller may die between any two calls, and the job would then keep a tenant's commands out until it expired.
So the job belongs to the controller's *connection*. HTTP/2's pings end that within 5 s of a freeze or a cut, and the agent then ends the job within a second.
After a refusal the controller says so. One of 0.3.0 removes the marks whether or not the destination has consented, so its set-up lasts 10 s longer.

The price is that a tenant's `virsh blockresize` or snapshot now waits from the start of the set-up, and not only from its end. In return the source examines once, calls Begin once, and compares nothing.

## One plan

`plan/rules.rs` is a function of what libvirt shows (`facts.rs`), the host's lists and the orderer's wishes. The two plans differed in who says what is copied, and in smaller ways. Where they did, the one plan takes the stricter:

- A caller's definition is checked for directories that the guest mounts, and for servers on its own host, as a controller's was.
- A call that copies nothing is refused at once if only one host would reach a disk over the network. It used to fail after Prepare.
- A caller's XML is taken as Begin completes it, under the job. The engine's move used a Begin of its own for that, before the job.

It is more lenient in one case: a definition that stays behind is not planned at all.

## Decisions that read words

The survey now names a domain's `Veto`: a cloud's, for now, or lasting. The controller and the agent used to find that in its reason, and `Veto::of_release_0_3` still does for an agent of that release. These remain:

| where | reads | why it stays |
| --- | --- | --- |
| `Failure::is_of_formats` | "stream formats differ" | Release 0.3.0 refuses a kind of failure that it does not know, so it needs a field in every stored and reported failure. |
| The survey and its rehearsal of the stream | Whether a refusal is the constant `HANGS` | The engine's refusals are still strings. |
| `find_regions` | The sentences among the regions of 0.3.0 | They go with that release. |

No list of named abilities was added. `can_fall_back`, `verifies_disks`, `is_current` and `qemu-stream` are constants that only 0.3.0 reads, so today it would be empty.

## What stays apart

A dry run takes no job and claims no place, since either would hold up a tenant for a move that never comes. It makes the same description, and the same admission up to the first file that would change.
Under the proxy the source also asks its destination about single images, which only a grant in that host's libvirtd allows.

**Tests.** `files/changed-in-setup.py orphan` freezes the controller in Prepare. `libvirt/mixed-releases.sh` moves both ways under either release's controller.
Seven scripts aimed their fault at the gap before the job, which is gone. They now strike just before Begin or Prepare, or take libvirt's refusal of the tenant's command for a pass.
