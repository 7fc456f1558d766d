# BF1. A blank file stayed if the destination's libvirtd died in the set-up

**Found by** [the soak of seeds](seeds-soak.md#the-second-thousand).

**Cause.** The agent makes a file for each copied disk before Prepare. If the set-up fails, it asks libvirtd whether any domain uses that file, and then removes it. With libvirtd gone, the file stayed under the disk's own name.

**Fix.** If that check cannot be made, the file goes as long as it is as the agent made it, by its size and time. No guest has run on it by then.

**Test.** `files/blank-file-left.py`.
