# SK7. A dry run's probe barred a copy ahead

**Showed.** `--prepare` exited with 3, since `decant-definition-probe` used the disk. It was seen once.

**Found by** the soak of local disks.

**Cause.** The probe has the disks of the domain that is being tried, and counted as another domain.

**Fix.** The search for a file's users passes over it.

**Test.** None. Two tries to hold a dry run just as its probe was defined did not get there.
