# XA6. A mount whose name is not UTF-8 kept an agent from starting

**Found by** an outside test of the fixes of shares. 9ddefed3 has it too.

**Showed.** A host had such a mount, far from any guest. Its agent was restarted in a postcopy and did not start, so the guest waited for its pages. Within a virtiofs share, such a mount on the destination alone passed [its check](bug-mount-on-the-destination.md), and the guest was served other files.

**Cause.** One reader of `mountinfo` demanded UTF-8. The others replaced such bytes, so the mount's path led nowhere, and it counted as hidden.

**Fix.** The check of `memory_dir` reads bytes. `Mount::parse_all` keeps a path's bytes, and the three readers of paths use it.

**Test.** `libvirt/mount-with-a-latin1-name.sh`, and `backends/mount-on-the-destination.sh latin1`.
