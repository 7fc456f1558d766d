# C24: a page from a guest that runs again

**Found by** the outsider's `hosts`, seed 870971, at 4c6f21f6: `WRONG PAGE`, in a copy that never ran. It was seen once.

The source's agent was frozen in the pause, while the destination's VMM was loading its devices and waited for a page. After 2 s the guard resumed the guest on the source, as it must.
Seven seconds later the agent thawed and opened a new urgent connection. The destination's VMM then read version 53 of a page that had version 39 at the pause.
So the agent must have answered the fetch from the running guest's RAM, before it learned what its guard had done. The move ended `stayed` 0.3 s later, and the destination's copy was killed.

The guard's resume forbids the commit, so no guest can run on such a page. But a VMM that loads its devices has read it, which promise 2 does not allow.

**Fix.** After it has read any final page or clean list, the source looks at the marker, and sends nothing if that says `Stayed`. The guard writes the marker before it resumes the guest,
so what was read before the look is from the pause. That covers the push with postcopy forbidden too, which a look at fetches alone would not.

**Cost.** One `getxattr` for each final frame.

**Test.** `loading_device_state_never_sees_a_write_from_after_the_guard_has_resumed_the_guest`, in `engine/tests/engine/handover.rs`.
