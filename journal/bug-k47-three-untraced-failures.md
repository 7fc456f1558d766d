# K47. Three failures that were each seen once

**Showed.** In a chaos run an idle agent died of a `SIGTERM` that the lab had not sent. A domain booted to an empty console, before any agent ran. A guest hung in `mke2fs` as it booted, before any move.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Not traced, and their logs are gone. At 86bfde9, which recorded the first, neither decant nor the lab sends `SIGTERM` to an agent. So it probably came from outside, on a machine where others ran programs of the same name.
The other two came before any move, and look like [K6](bug-k6-emulated-boots-abort.md), which is only a guess.

**Test.** None, since we cannot reproduce them. An agent now [stops in good order](bug-h6-stop-kills-postcopy.md) on `SIGTERM`.

**Not traced.** Nothing shows that any of them is gone.
