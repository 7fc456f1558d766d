# R7-CL4. A move put a server's `memAccess='shared'` where Nova deletes it

**Showed.** Nova shares a server's huge pages by an attribute of each NUMA cell. After one move by the engine, Nova's next call had no sharing at all. A server with a vhost-user card could not move again, and any other ran on private pages from its next move or start.

**Found by** an outside test of the clients, in an emulated machine with huge pages.

**Cause.** The destination removed each `memAccess`, and added `<access mode='shared'/>`. Nova removes that element from every call's XML (`_update_memory_backing_xml`).

**Fix.** The destination removes only an attribute that says `private`. For a server that 0.4.0 has moved once, the source puts the attribute back into the call's XML from its definition.

**Cost.** None. A server that 0.4.0 has moved twice has lost the attribute from its definition too, and gets it back at a hard reboot.

**Test.** `a_cell_stays_shared_by_its_own_attribute`.
