# L42: libvirt forgot an arrived guest whose definition only the agent could write

**Found by** a move under Debian's SELinux policy. It completed and the guest ran on, but neither libvirt nor decant listed it.

If libvirt cannot write a running domain's first definition, it forgets the domain. So the agent first wrote a file in `/etc/libvirt/qemu` itself, and made that directory if it was missing, as it was on the test's host.
The agent's directory inherited `virt_etc_t`, in which libvirtd may not write. libvirtd's own gets `virt_etc_rw_t`. So the check caused the fault, and could not see it.

| fix | verdict |
| --- | --- |
| Give the test's hosts that directory, as the packages do | It hides this cause, and leaves wrong labels, AppArmor and libvirtd's own mounts. |
| Ask the SELinux policy | It covers one of those. |
| Define the domain itself early | That needs [the undo that was removed](define-after-the-resume.md). |
| **Have libvirtd define and undefine a larger probe,** before Prepare and again before the define | Chosen. The agent writes no file of its own, and never makes the directory. |

A host has one probe, with a fixed name, so the survey can remove one that a kill has left. Only a failed system call counts as a refusal: on a host with no default emulator libvirt refuses the probe's XML, and the agent logs that it cannot tell.

A fault that begins between the probe and the define still orphans the guest, as it does at any `virsh define`. Its host was never `drained`, since the agent reads libvirt's pid files, but the drain waited with no cause.
Now, once libvirtd has left such a QEMU out for 10 s, the host is blocked, with the domain's name and the remedy.

**Test.** `checks/findings/libvirt/unwritable-definition.sh` and `forgotten-domain.sh`.
