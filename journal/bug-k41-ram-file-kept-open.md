# K41. A QEMU that is taken over during its launch can keep its RAM file open

**Showed.** From the code. It could then resize the file, or hold its lock against the agent. Two more holes share this entry: a guest that has moved can take twice its memory, and a VMM of `kind = "process"` runs as root.

**Cause.** QEMU may open the file until its launch ends, and nothing checks its descriptors then. RAM that arrived by migration is charged to the agent's cgroup. A `process` VMM has no sandbox.

**Test.** `known_issue_k41_…` in `vmm/tests/qemu/sandbox.rs`, where an argument opens the file in place of a hostile image. The other two are known only from the code, and have no test.

**Still open.** No fix was tried. A launch should fail if QEMU still has the file open.
