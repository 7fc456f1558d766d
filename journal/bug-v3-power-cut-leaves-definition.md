# V3. A power cut in mid-move left a definition behind

**Showed.** The destination lost power in precopy. The VM stayed, and the destination kept a definition of it for good.

**Found by** the reviewer of domains under a controller, in the review of 1d217ea.

**Cause.** It defined the domain at Prepare, and the record that said to undo that was in tmpfs.

**Fix.** It defines only after the commit ([L10](bug-l10-definition-lost.md)). Until then the definition waits in tmpfs too.

**Cost.** As for L10.

**Test.** `checks/findings/domains/power-cut-leaves-definition.sh`.

**The source's half.** A source that lost power after its pause kept its definition, or lost its autostart. It cannot know whether the VM has left. So before precopy it writes the file that
[the fallback keeps](bug-l2-fallback-leaves-autostart.md), and its report lists such moves as `untidy` until a controller, of any term, passes on the destination's word. That costs three `fsync`s before precopy, and a field in the report.
`domains/power-cut-leaves-source-definition.sh` and `a_source_that_asks_hears_what_became_of_the_vm_though_the_controller_is_new` show it.
The definition stays, on purpose, where it may be the only one: if the VM was lost, or if no host remembers the move.

**Second reader.** Cut the source's power at its Suspend and at its Confirm, also with a restart of the controller. Each left the definition wrong, which the paragraph above mends.
`domains/soak.sh` with power cuts then found that the word could come while the old QEMU was still ending, and be dropped; the source now asks again (`busy`).

**Under the proxy** the source kept its definition, with its autostart if libvirt made the move. It now writes the same file, and asks the destination's agent itself; for libvirt's move, [its escort's](bug-l1-fallback-runs-two-copies.md) record outlives the reboot.
That costs the same `fsync`s, and a route. `vm resolve --discard --local` therefore removes the definition if the destination has the whole VM and the caller had asked for that. `proxy/power-cut.py` shows it.

**Second reader, of that.** Ran the three cases of `proxy/power-cut.py`. By the code, `--discard --local` removes only a definition that is unchanged and inactive, and only on the destination's word. `proxy/definition-removed.py` now retries by libvirtd's own socket, and still shows its bug on 1d217ea.

**The destination, after the commit.** The independent check cut its power between the define and the resume. The operator resumed the source, and the destination kept a definition for good, by either engine.
A destination that has no definition now writes the same file before the domain comes. If it later finds a definition and no record of the move, it asks the controller, or under the proxy the source's agent, by that host's name.
The definition goes only once the move has failed in its handover and the VM has run elsewhere since, so never where it may be the only one. One that was there before the move stays, with the text that the move gave it.
That costs three `fsync`s before precopy. `domains/power-cut-leaves-arrived-definition.sh`, `proxy/power-cut.py destination` and `a_destination_that_asks_loses_its_definition_only_once_the_source_has_the_vm_again` show it.

**Second reader, of that.** By the code, a held copy does not count as having run, and a definition that is active, or was written after the agent's first scan, stays.

**Someone else's definition.** That scan took whichever definition it found for the move's, so one that the operator wrote between the power cut and the scan was removed too.
A move now marks the file that it has written, with an extended attribute that holds its stamp; any later define replaces the file. A definition with no such mark stays, loses its autostart, and is logged.
That costs one system call in the pause, and no `fsync`. `power-cut-leaves-arrived-definition.sh engine edited` and `fallback edited` failed before.

The fallback had the same fault with no power cut: after a failed move it removed, or replaced, any definition that was newer than the move. It now takes one that appears while libvirt's job awaits Finish for the host's own,
and leaves one that is newer than Finish. `libvirt/defined-on-destination.sh` failed before.

**What is left.** In doubt the definition stays, without autostart: if the power goes between the define and the mark, if the fallback's agent was down at Finish, or if `/etc` has no extended attributes. `domains/unmarked-definition.sh` shows each.

**Second reader.** The scripts above were run three times each. The mark is an attribute of the file, so it is in no XML, and an edit ends it. By reading: a move turns autostart on only once the guest has run, so a definition that stays starts nothing at a boot.

**Left open then, and since fixed: `defined-on-destination.sh frozen` must now pass.** The fallback's agent looks every 50 ms, and takes a definition for libvirt's if it comes between its last look in precopy and its first after Finish or the failure. A frozen agent lengthens that (`defined-on-destination.sh frozen`).
Finish defines the domain before it waits for QEMU to load it, so libvirt's events and log are the same for a Finish that failed. Keeping every such definition would leave the move's in place of the host's own.

**That script could fail by chance.** It stopped the agent, which leaves any definition alone if it wakes over 15 s after its last look, before the controller's cancel has come. With a delay of 16 s put in, the bug did not show.
It now freezes the agent's way to libvirtd instead, until the agent has had the cancel, and asserts the same. The bug then showed with delays of 16 and 45 s too.

**Second reader, of that script.** It asserts the same, and showed its bug in 7 runs of 7. An answer that waits in the frozen relay cannot hide the bug, since the agent then finds that Finish is no longer awaited; that was only read.
