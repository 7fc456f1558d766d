# A guest that was given back left a definition on its destination

**Found by** [the soak of a domain's files](files-soak.md). A snapshot got in after Finish, and a second copy could then be started there.

**Cause.** A definition that had changed since Finish passed for an operator's own.

**Fix.** It is set aside, whoever has changed it.

**Test.** `libvirt/changed-then-given-back.sh`.
