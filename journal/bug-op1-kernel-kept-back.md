# OP1. The runbook's hook installed no new kernel

**Showed.** apt kept `linux-image-amd64` back, and exited with 0. Each host was rebooted, and was `patched`.

**Found by** the tester of the operator's tools.

**Cause.** `apt-get upgrade` installs no new package, and a Debian kernel's fix is one.

**Fix.** All three of the runbook's commands have `--with-new-pkgs`.

**Test.** `the_runbooks_upgrades_install_a_kernel_that_is_a_new_package`, with the real apt.
