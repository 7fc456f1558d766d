# N9. Three small ones in `enroll`

**Showed.** A second run with `--fallback-uri` changed nothing. A host's key was overwritten if it had no `agent.toml`. The new mount hid the RAM files of running domains, which then stayed on the disk.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** It looked only at whether `agent.toml` existed, and not at what it mounted over.

**Fix.** It adds the settings that a configuration lacks, and fails on one that says otherwise. It keeps a key that it finds. It unlinks the files that its mount has just covered, which are then freed when their QEMUs end. It replaces `agent.toml` by `rename`, and takes an empty one for none.

**Cost.** A change of configuration restarts that host's agent.

**Test.** `checks/findings/newcomer/offline.sh n9`. `n9-enroll.sh` first showed them.

**Second reader.** `--storage /srv/vm` passed for a configuration that had `/srv/vms`, and was not added. Whole strings are now compared, which `offline.sh n9` tests.
