# CN6. A top image was copied onto a header that named another base

**Found by** the tester of the clients and connectors.

**Showed.** After one move by the engine, `--copy-storage-inc` went to a place whose header named another base, or none. The guest ran well, and from its next start read that other base's data, or zeros.

**Cause.** The engine lists the chain in the live XML, so the waiting QEMU ignored the header, and had only proven files open. The definition lists no chain, so the next start followed the header.

**Fix.** Where the XML lists a chain and the definition does not, the source names the image below the copy. The destination refuses a header that leads elsewhere, or nowhere if the copy leaves that image's data out. A destination of 0.2.0 does not check.

**Test.** `files/copied-chains.py header`, which failed before.
