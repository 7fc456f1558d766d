# K44. Two agents of nine stalled for five minutes on separate machines

**Showed.** In [run 5](separate-machines.md) they stopped sending bulk frames, and their moves stayed in precopy.

**Cause.** Never traced. From the logs and the code we inferred a debt in the pacer, and bounded it. One later run was clean. That code has since been replaced.

**Test.** None shows the stall.

**Still open.** Nothing has run on separate machines since the state machines were rewritten, and the soak's checker has no measure of progress.
