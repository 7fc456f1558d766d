# DI12. An arrival took the files of a domain whose XML was not strict

**Found by** a fixer of the disks, by reading.

**Showed.** A domain on the destination had metadata with an undeclared prefix, which libvirt takes. An arriving domain truncated its log. The same neighbour kept every copy of a disk away, with an error about XML.

**Cause.** Four checks each listed other domains' files for themselves. Two skipped a domain that they could not parse, and two failed. Two knew no pool volumes, and one knew only disks, so a disk could be copied to another domain's log or kernel.

**Fix.** One inventory (`disks/inventory.rs`), which all four read. It is taken from the XML without its title, description and metadata, the only parts that libvirt does not write itself. If that cannot be read, the move is refused. An arriving domain's own log counts among its files.

**Test.** `libvirt/neighbours-files.sh`, and `an_arriving_domain_takes_no_tap_…` in `offer.rs`.
