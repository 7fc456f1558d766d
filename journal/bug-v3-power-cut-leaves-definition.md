# V3. A power cut in mid-move left a definition behind

**Showed.** The destination lost power in precopy. The VM stayed, and the destination kept a definition of it for good.

**Cause.** It defined the domain at Prepare, and the record that said to undo that was in tmpfs.

**Fix.** It defines only after the commit ([L10](bug-l10-definition-lost.md)). Until then the definition waits in tmpfs too.

**Cost.** As for L10.

**Test.** `checks/findings/domains/power-cut-leaves-definition.sh`.

**Still open.** A source that loses power between its pause and the move's end keeps its definition, without autostart, and nothing lists it. It cannot know whether that is the only one: the controller would have to tell it.
Undefining before the pause would lose the only definition to the same power cut. `checks/findings/domains/power-cut-leaves-source-definition.sh` shows it.
