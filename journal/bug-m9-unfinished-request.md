# M9. A monitor's or any host's certificate kept a host from being drained

**Showed.** A request to `/v2/incoming-granted` whose body never ended kept the agent `busy`.

**Found by** the reviewer of the controller, in the review of 1d217ea.

**Cause.** Every request but a read was counted, from anybody, and that route read its body before it checked the caller.

**Fix.** Only a controller's commands are counted. The count exists to order them against fencing tokens, and a host's request has none. The route reads no body but a host's.

**Cost.** None.

**Test.** `http/tests/fencing.rs`: `only_a_controllers_request_makes_a_host_busy`.

**Second reader.** Read the fix and ran its reproduction again, and found nothing.
With the fix taken out, its test fails.
