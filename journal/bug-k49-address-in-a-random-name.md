# K49. A test of the command failed if a random name held "IP"

**Showed.** Once in `make test`. By arithmetic, one temporary directory in about 770 has those two letters in its six random ones.

**Found by** `make test`.

**Cause.** The tests write `IP` for their own address, and replaced it everywhere in a command or a file, even in that directory's path.

**Fix.** Only `IP:` is replaced. The one test that wants an address with no port spells one out. decant itself was not at fault.

**Test.** None of its own: the fault was in the tests.

**Second reader.** A random name has only letters and digits, and no test puts a colon after a path. Every other `IP` has its colon, and no assertion changed.
