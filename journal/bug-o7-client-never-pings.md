# O7. A call sometimes waited two minutes for a dead server

**Showed.** In the outsider's profile `disks` (seed 8115), a `vm destroy` that was sent half a second before the controller lost power had not returned a minute later.
Of 200 commands against a socket that never answers, 4 hung.

**Found by** [the independent check](independent-check.md).

**Cause.** The client pinged only while it had a request out. hyper wakes the connection's task before it marks the connection as in use, so on another thread that task can see it idle, and never set its timer.

**Fix.** The client pings on idle connections too, as the server always did.

**Cost.** A ping on each idle connection, when the server's own has not come first.

**Test.** `a_client_hangs_up_on_a_silent_server_…` in `crates/http/tests/serve.rs`.
