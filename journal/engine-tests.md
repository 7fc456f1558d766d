# The engine's tests

## A process for each test

**The problem.** All the engine's tests shared one process, and so one mmap lock. With 32 at a time on six busy cores, 13 of 216 failed, most because placing a
batch had waited 1 to 7 s for that lock. Running four at a time cured that, but it also hid a real loss of a VM (A3 in [the findings](second-findings.md)).

| option | for | against |
| --- | --- | --- |
| `cargo-nextest` | A process and a timeout for every test of the workspace | `make test` would have to fetch and build it. Plain `cargo test` would still share a process. It runs test programs side by side, so the lab's tests would need new limits. |
| A helper that each test calls, as the tests of floods had | No dependency | A test that forgets it shares the process, and nothing says so. |
| **The `test-fork` crate** | Two lines replace `#[test]` in the whole test program, under any runner | No timeout, so `Pair` aborts a test after five minutes. |

The third is the least that does it. Only the chosen one was built.
