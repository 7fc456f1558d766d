# FR1. A call that repeated the domain's name was left to libvirt

**Showed.** Nova's main branch gives every live migration a `destination_name`, which is nearly always the domain's own. The proxy did not know that parameter, so each such move lost the engine and postcopy, and a guest with UEFI variables could not move at all.

**Fix.** The order carries the name, and the agent refuses any but the domain's. The proxy does not compare it: the name in a call's handle is the caller's word, which libvirtd ignores.

**Test.** `proxy/served.py`; `proxy/refused.py` for another name.
