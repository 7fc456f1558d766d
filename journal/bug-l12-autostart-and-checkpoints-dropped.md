# L12. Autostart and checkpoints were dropped

**Showed.** A domain that went by libvirt's own migration no longer started with its host. Either way of moving it lost its checkpoints, which ended a chain of incremental backups.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** libvirt's migration carries neither, and the engine's offer had only autostart.

**Fix.** The source's offer has both, for the engine and for libvirt's own migration. The destination restores them, durably, once the guest runs there.

**Cost.** libvirt's own migration refuses a domain that has either, if the destination or the controller is of an earlier release.

**Test.** `checks/findings/libvirt/checkpoints-arrive.sh`, and `fallback-faults.sh none`.

**Second reader.** Of the fallback: a checkpoint in a qcow2 image on a LUN let a broken connection corrupt that image. See [L1](bug-l1-fallback-runs-two-copies.md).

**Second reader.** The engine still dropped checkpoints under an earlier controller or destination, and now refuses such a move before it starts
(`checkpoints-old-controller.sh`, `a_domain_with_checkpoints_is_not_sent_to_a_release_that_drops_them`, which fails without the refusal).

**Under the proxy** an old destination dropped checkpoints, and so did every move that was left to libvirt. The source now first tries a route that such a destination lacks, and fails the call.
After libvirt's move the destination's agent restores them; a caller that is not peer to peer is refused. `proxy/uncopied-disks.py` and `l12_a_destination_that_lacks_the_later_routes_is_found_out` show it,
and so does `proxy/old-destination.py` with a build of 1d217ea, which `make test` does not make.

**Second reader, of the proxy's escort.** A domain that was destroyed and started in libvirt's precopy lost its autostart link, though libvirtd went on showing autostart (`proxy/left-behind.py restarted`, which failed before).
It now gets the link back, unless its log says that it had left.

**Second reader, of that.** A domain that ended in precopy while its agent was down lost its autostart too (`left-behind.py ended`, which failed before).
It now gets it back if its log shows no migration that ended it, and the destination's agent vouches that the guest never ran there.

**Both agents down.** If no agent saw either QEMU end (`left-behind.py doubted`), nothing says whether the guest was sent whole first. It may have run on the destination and moved on,
and autostart could boot a second copy. It stays off, and the agent logs how to turn it on. These were considered, and not built:

| evidence | why not |
| --- | --- |
| libvirt's reason for the shut-off | A copy that was sent can be destroyed too. |
| The completed job's statistics | The first to read them removes them. |
| One more process that follows the events, such as the proxy | It leaves the same doubt after a power cut. |
| A qcow2 node whose dirty bit QEMU clears as it hands its disks over | By QEMU's source, an orderly exit clears it too. |

Only a step at the pause ends this, as decant's own moves have. So it shrinks as the proxy passes fewer calls on.

**The proxy now follows the events too.** If the source's QEMU ends with no pause before that, it never sent the guest whole, and the proxy tells the next agent so (`left-behind.py unattended`, and `unvouched` without its wait for the destination's record).
Giving autostart back whenever the destination lacks the domain was rejected: the guest may have moved on by libvirtd's own socket.
**Still open** if the proxy is down as well as both agents (`left-behind.py unwitnessed`), or the guest was paused already.

**Second reader, of the proxy's word.** It gave autostart back even if the domain had since been booted on the destination, so the source's next boot would start a second copy.
Autostart now stays off if the destination shows a guest. Handing the domain over was rejected: it would call a failed move a success.
`an_unsent_guest_that_was_booted_on_the_destination_gets_no_autostart_and_has_not_moved` failed before.

**A third host.** That still gave autostart back to a domain that had since been booted on any other host, even if its operator had turned autostart off (`left-behind.py disowned`, which failed before).
No list of hosts to ask can be complete. So the passage now goes by what libvirtd has told the operator. While that says "on", nobody was misled, and the link comes back.
If it says "off" with no restart, someone has asked for that, and it stays off. After a restart, a domain that is shut off gets it back only once it is started on that host, or resolved.
The cost is that a domain whose source lost power in such a move must be started by hand once. `unwitnessed` ends in the same way, and the table above says why nothing better was found.

**QEMU as its own witness** was tried on whole hosts. The monitor's `logfile` and `trace-event runstate_set on` had QEMU write each change of its run state to a file in `/run`, with no process of decant's.

| the source's QEMU | libvirt's reason | the file |
| --- | --- | --- |
| destroyed in precopy | destroyed | `running` to `shutdown` |
| killed in precopy | crashed | empty |
| destroyed, or killed, after the last page; the guest then ran on the destination | the same two | `running` to `finish-migrate`, and `postmigrate` |

So it proves only an orderly end. An empty file proves nothing, since QEMU ignores a failed write, and it syncs none before a power cut. It would also take QEMU's log from libvirt for the guest's life, and needs a build that traces to its log.
It was not adopted, and `unwitnessed` stays open.

**Since [one way to move](one-way.md),** no call is passed on, so what was left of this in such a call is gone, with its tests.
