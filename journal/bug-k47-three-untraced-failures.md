# K47. Three failures that were each seen once

**Showed.** In a chaos run an idle agent died of a `SIGTERM` that the lab had not sent. A domain booted to an empty console, before any agent ran. A guest hung in `mke2fs` as it booted, before any move.

**Cause.** Never traced. The last two look like [K6](bug-k6-emulated-boots-abort.md), which is only a guess. We did not find who sent the signal.

**Test.** None, since we cannot reproduce them.

**Still open.** Nothing shows that any of them is gone.
