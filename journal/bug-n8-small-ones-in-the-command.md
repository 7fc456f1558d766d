# N8. Six small ones in the command

**Showed.** It aborted if standard error was closed, and exited with 0 if its result could not be written. `decant certs rotate` made an authority in `rotate/`. An interrupted `certs renew` could not be repeated. The doctor passed a frozen agent. Any user could take the store's lock.

**Found by** a newcomer who followed the documents, in the review of 1d217ea.

**Cause.** In turn: `eprintln!`; every error of a write was ignored; the old form took any word for a directory; files were written in place, and each holder's key was loaded; the doctor only connected; the store had mode 0644.

**Fix.** Messages ignore errors, and a result ignores only a closed pipe. The old form needs a flag, a slash or an existing directory. Files are replaced by `rename`, and only a holder's certificate is read. The doctor waits for the daemon to hang up. The store has mode 0600, in a directory of 0700.

**Cost.** `decant certs NEW`, with a bare name and no flag, must now be `decant certs ./NEW`.

**Test.** One for each in `crates/decant/tests/cli/mishaps.rs`. `n8-small.sh` first showed them.

**Second reader.** `certs rotate-ca` replaced the key before it added the certificate. If it stopped between the two, the authority then issued certificates that nobody trusted. The key now comes last: `an_interrupted_replacement_…` in `trust/tests/revocation.rs`.
