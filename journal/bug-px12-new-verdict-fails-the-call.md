# PX12. A domain that had just got a cloud's metadata failed its call to the proxy

**Found by** a test that failed once, with "has changed since its move was ordered".

**Cause.** A domain's spec holds the survey's verdict on how it can move. The agent read that spec as the call came, the survey then changed the verdict, and the agent compared the two.

**Fix.** A move of the proxy's chooses its carrier from the XML itself, so the verdict is left out of that comparison. A controller's order rests on the verdict, and is refused as before.

**Test.** `a_domain_that_has_just_become_a_clouds_leaves_for_the_proxy_and_for_no_controller`.
