# GD3. A password that looks like an entity reaches the proxy's log

**Found by** the tester of the guards' fixes.

**Showed.** With `passwd='&name;'` unescaped in a caller's XML, the log had "Entity 'name' not defined".

**Cause.** The parser's error quotes the entity, and is logged.

**Fix.** Whatever a parser's error has in quotes is left out, for libvirt's parser and for decant's.

**Test.** `an_unknown_entity_is_not_named` in `libvirt/src/connection.rs`, which failed before.
