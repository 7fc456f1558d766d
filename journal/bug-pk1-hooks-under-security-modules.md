# PK1, PK2. SELinux and AppArmor refused decant's hooks

**Showed.** Under Debian's SELinux policy no domain started on a host that had a hook of decant's. Under AppArmor no domain with a shared qcow2 image arrived, unless decant was in `/usr/bin`.

**Found by** the tester of the operator's tools, with `make confined`.

**Cause.** That policy has no type for hooks, so libvirtd may run none. libvirt's AppArmor profile lets it run programs only in the system's directories.

**Fix.** The package labels its hooks `bin_t`, and `decant.cil` keeps that label. The hook starts decant through `env`, which the profile allows.

**Test.** `confined::under_apparmor_a_local_overlay_is_mirrored` and its twin for SELinux, which failed before and now pass. That one sets the label itself: the package's script has not run under SELinux.
