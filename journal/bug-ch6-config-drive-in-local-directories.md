# CH6. A config drive in `local_directories` was not sent

**Found by** the tester of [CN5](bug-cn5-config-drive-with-no-copy.md)'s fix.

**Showed.** A proxied call that copies no disk was refused with "has other contents". With the directory unlisted the server moved, by QEMU's stream.

**Cause.** The engine serves such a call by the host's own lists, with no examination, and only an examination carried a drive's contents. CN5's test passed because the engine declined its domain.

**Fix.** On that path too the source sends each small read-only disk to be examined, before the destination prepares (`commands/proxied/departure.rs`). The proof is unchanged, so a file that is not blank is still refused.

**Test.** `proxy/config-drive.py volume listed`, which failed before. It has not run under a real Nova.
