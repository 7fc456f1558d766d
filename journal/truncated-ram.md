# A VMM that resizes its RAM file

**The problem.** The sandbox left QEMU the owner of its RAM file, with an open descriptor. A guest that took QEMU over could grow the file until the tmpfs
was full, which kills other guests when they touch a hole. It could also truncate it, and the agent's next copy then raised `SIGBUS`: the two tests in
`engine/tests/engine/ram_file.rs` killed their own process. With `zero_pages = "literal"` no attacker was needed, since the source read every hole through its
mapping. That filled the holes, and would raise `SIGBUS` on a full tmpfs.

| option | for | against |
| --- | --- | --- |
| Seal the file | Made for this. | Only a memfd can be sealed, and RAM must be a file that outlives the agent. |
| `RLIMIT_FSIZE`, or deny `ftruncate` with seccomp | A line each. | Both would hit disk images too. |
| A tmpfs quota for each user | Bounds growth. | Needs a kernel option and a mount option, and does not stop shrinking. |
| Copy with `pread` and `pwrite` | No signal at all. | A system call for each page or run, on the hottest path. |
| Take the descriptor from QEMU, and the file from its user | A mapping alone cannot change a file's size. | Only for QEMU, and only once it has started. It can still punch holes. |
| Catch `SIGBUS` | Any VMM, any cause, and nothing on the fast path but a thread-local store. | A signal handler, and a flag that callers must check. |

We took the last two, and built none of the first three. The preloaded library swaps the descriptor for `/dev/null` as soon as QEMU has mapped the file, and the agent takes
the file back before the guest runs. The handler (`memory/src/sigbus.rs`) sets a flag and maps a blank page over the one that faulted. The source sends nothing that it has
read once the flag is set, and the destination ends the attempt. Literal mode alone reads with `pread`, which fills no hole; we did not measure its cost.

Two things went wrong on the way:

- The destination closed whichever connection had carried the frame that it could not place. Under load the source had retransmitted on the control connection before the
  destination's driver woke, or so we infer: it reported "it was closed" in place of the cause. A failure of memory now ends the attempt and leaves the connection open.
- The test of literal mode failed again after a rebase. New code read pages through the mapping, and filled 71 holes.

Since [K41](bug-k41-ram-file-kept-open.md), QEMU has neither the file nor a descriptor during its launch either.
