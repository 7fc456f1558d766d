# GU8. The proxy had libvirt overwrite UEFI variables that the destination had refused to

**Showed.** The caller's XML left the path of `<nvram>` to libvirt. The destination refused, since another domain had that file. The call was passed on, and those variables were lost.

**Found by** the tester of the guards.

**Cause.** Every refusal but a conflict led to the next way. The checks of a call that is passed on were a second set, and read the caller's XML before libvirt had completed it.

**Fix.** [A refusal is final](refusals-are-final.md), and all ways share one admission, of the completed XML. A domain with UEFI variables is never passed on.

**Test.** `checks/findings/proxy/admission.py uefi`.
