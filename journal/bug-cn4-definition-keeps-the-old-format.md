# CN4. A definition went along with a copied disk's old format

**Found by** the tester of the clients and connectors.

**Showed.** `--xml` copied a raw disk into a qcow2 file at the same path. At its next start the guest got the qcow2 container as its disk.

**Cause.** The check of the definition against the caller's XML compared only paths.

**Fix.** It compares the format, the encryption and the slice too, and the refusal asks for `--persistent-xml`.

**Tests.** `files/copied-chains.py format`, which failed before, and `a_definition_does_not_go_along_if_it_would_read_a_copy_in_its_old_format`.
