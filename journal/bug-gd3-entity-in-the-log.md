# GD3. A password that looks like an entity reaches the proxy's log

**Found by** the tester of the guards' fixes.

**Showed.** With `passwd='&name;'` unescaped in a caller's XML, the log had "Entity 'name' not defined".

**Cause.** The parser's error quotes the entity, and is logged.

**Open, with no attempt and no test.**
