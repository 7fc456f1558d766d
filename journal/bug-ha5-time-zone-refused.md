# HA5. A domain with `timezone='Europe/Paris'` could not move

**Found by** the tester of the handover. Vetting refused the `/`.

**Cause.** The fix of [GU1](bug-gu1-comma-gives-qemu-options.md) applied that rule to the clock's attributes too.

**Fix.** A time zone may have any characters, unless it could name a file outside the zones' directory.

**Test.** `text_gives_qemu_no_options_and_libvirt_no_paths` in `libvirt/tests/xml.rs`.
