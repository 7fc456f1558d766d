# R7-CL6. What a move had added to the running domain reached its definition

**Showed.** After two moves by Nova's calls, a definition had `persistent_state='yes'`, and the TPM's keys outlived the server. It also listed the backing chains that the first move had written out.

**Found by** an outside test of the clients.

**Cause.** Nova gives the running domain's XML as the definition. Only the preloaded library was taken out of it.

**Fix.** Before the set-up, the source compares three versions of each place that a move edits: the TPM's attribute, the sharing of huge pages, and each disk's chain. Where the caller has what the running domain has, the definition's own is put back (`libvirt/xml/restoring.rs`). What the caller has changed stays.
A copied disk keeps any backing file that the caller lists, since the new file's header may name none.

A mark in `<metadata>` could have listed the edits instead. But domains that 0.4.0 has moved would lack it, and it would be one more edit.

**Cost.** Two more reads of the XML for each call. A move by libvirt alone, with the running XML as its definition, still takes the edits along. A definition that already has them keeps them until Nova writes it anew.

**Test.** `files/deleted-servers-keys.py` failed before, for the keys and for the chains. `a_definition_that_is_made_of_a_moved_domain_is_the_one_that_it_had`, and the tests beside it.
