# R7-CL10. A selector that named a key twice kept only the last

**Showed.** `--selector rack=r1,rack=r2` patched r2 alone, and exited with 0.

**Found by** an outside test of clients.

**Cause.** The pairs were collected into a map.

**Fix.** Two values for one key are bad input.

**Test.** `a_selector_cannot_give_a_key_two_values`.
