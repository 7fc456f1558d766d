# L3. A source got root on its destination, or aborted its agent

**Showed.** `hostile-source.sh splice`: an offer with two `<memoryBacking>` and a comment made the destination's libvirt run a script as root. With `panic`, the agent aborted.

**Found by** the reviewer of libvirt's domains, in the review of 1d217ea.

**Cause.** The destination vetted the source's text, and then cut ranges out of it. Two ranges overlapped, so the cut took the start of the comment, or half a character. Nobody vetted the result.

**Fix.** No text is edited any more. `libvirt/src/writer.rs` writes XML afresh from the parsed tree, with only elements, attributes and escaped text, and the destination vets what it has written (`vmm/src/libvirt/offer.rs`).
That holds for the running XML, the definition and checkpoints, and for libvirt's cookie, which keeps only the notes that Prepare needs. A second copy of an element that libvirt reads once is refused.

**Cost.** Comments in a definition's `<metadata>` do not move. Under sanlock the destination takes the leases of the XML, and not those of the cookie.

**Test.** `l3_no_edit_turns_a_comment_into_markup`, `xml_is_written_afresh_…` and `a_cookie_keeps_…` in `crates/libvirt/tests/xml.rs`; the fuzz target `domain`; `hostile-source.sh splice`.

**Second reader.** Tried 30,000 nested elements, a DAC label of root and a cgroup partition that climbs, and ran the fuzz target for four minutes (2.8 million inputs). It held. The tests of the writer and the cookie fail when those are broken on purpose.
