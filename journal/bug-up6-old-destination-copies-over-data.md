# UP6. In mid-upgrade, a copy overwrote a network disk that held data

**Found by** the tester of upgrades.

**Showed.** The proxy's caller had a disk copied to an export with data, on a server in `vouched_servers`. The destination had 0.2.0, and the copy was made.

**Cause.** The source took the absence of a refusal for the word that the place was blank. That release passes any image on such a server.

**Fix.** The destination's finding says that it is blank, and the source needs that word. The source also checks by itself that an uncopied image keeps its name.

**Test.** `libvirt/copy-places.sh released`.
