# QEMU's sandbox: open everything first, then hand over descriptors

## The problem

QEMU ran as root, with the agent's capabilities and no seccomp filter. A qcow2 image names its own backing file and data file, so a customer's
image could read or overwrite any file of the host, with no bug in QEMU at all. The agent also checked a path and then gave QEMU the same path:
with a link swapped in a loop, 10 of 20 launches opened a file outside `directories`. And a guest could make QEMU log 1.4 MB/s into `state_dir`,
until no VM could leave the host.

## Who drops the privileges

Only the last was built. The others were ruled out by reading.

| option | why not |
| --- | --- |
| QEMU's `-run-with user=,chroot=` | QEMU would parse the image and the kernel as root, and drop afterwards. Its seccomp filter could not forbid `setuid`. |
| A user for each VM who owns its disks, as libvirt does | The two hosts of a move would both have to own the disk, so ids would have to be agreed across the fleet, and on the storage. |
| A user for each VM, and nothing else | Every world-readable file and socket of the host stays in reach, other customers' disks among them. |
| bubblewrap | It forks, and the agent knows a VMM by the pid that it recorded before the VMM could run. |
| **The agent opens all files, builds an empty root, and starts QEMU there through `setpriv`** | **Chosen.** Disks stay root's, and their locks belong to the open file, so it does not matter that each host uses another id. |

- **The id is `first_uid` plus the pid.** That is unique while the process lives, and QEMU cannot fork. So there is no table to keep, lose or restore.
- **The userfaultfd.** The system call gives an unprivileged process one that refuses KVM's faults. The agent passes `/dev/userfaultfd` instead,
  which the preloaded library uses once and closes.
- **Device state** goes through a file that has the same path inside the sandbox as it used to have outside, and the agent opens it through
  `/proc/PID/root`. So one code path serves QEMUs that an earlier release launched. Three of those were adopted and moved, and came out sandboxed.
- **A backing file must be listed.** `"backing": null` alone would be safe, but would show the guest zeros where its base image was. Following
  the header within `directories` would let one customer read another's disk. So an image with an unlisted backing file is refused, at the price that such a VM
  from an earlier release cannot move until it is booted afresh.

## Output

| option | while the agent is down |
| --- | --- |
| The agent trims the log, as it did the console | Unbounded. |
| A FIFO that the agent drains | The guest's serial port blocks when the pipe is full. |
| `RLIMIT_FSIZE` | It would limit the disks too. |
| Files on the sandbox's own tmpfs | Bounded, but they vanish with QEMU, and its last words with them. |
| **A tmpfs of 2 MiB for each file, mounted in `state_dir`, and trimming** | **Chosen.** Bounded by the kernel. New output is dropped until the agent is back. |

The price is two mounts for each VM, which whoever empties `state_dir` has to undo.

## What we got wrong

The lab knew a host's processes by their network namespace. Once QEMU had its own, the lab no longer counted it, and a host that was "powered off" kept its QEMU.
Four tests failed. The lab now also knows a QEMU by its RAM file.

## Cost

`decant vm start` of a KVM guest took a median of 93 ms before and 101 ms after: 21 starts each, alternating, on a busy machine, with a release build
against a development one. A move pays that before its pause. The pause gains one call to the monitor, which was not measured.
