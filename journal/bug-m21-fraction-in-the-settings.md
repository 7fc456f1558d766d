# M21. A VM with a long fraction in its settings could never move

**Showed.** Of 60 VMs of `kind = "process"`, each with one computed fraction, 3 were refused at every attempt as not the VM that the attempt described.

**Found by** a tester of the core.

**Cause.** The JSON parser could change a number's last bit, at each hop, and a source compares the attempt's spec with its own.

**Fix.** The parser's exact mode is on.

**Cost.** None that was measured. An earlier release's controller still changes such a number.

**Test.** `m21_a_fraction_in_the_settings_is_the_same_after_a_hop`; `host/fraction-in-settings.sh`.

**A tester** of the fix reran the script, whose 60 VMs all moved, and tried nothing more.
