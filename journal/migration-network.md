# A migration network

**Problem.** Moves went to the address that the controller had for a host. Most fleets keep a separate, faster network for them, which the controller is not on. Only QEMU's stream could use it, by `fallback_migrate_uri`.

| who names a host's address there | for | against |
| --- | --- | --- |
| The host, in its report, as libvirt's `migration_host` | One setting | A host that is taken over could have every other agent connect to any address and port. Until now it chose only the port. |
| The controller's file has a subnet, and hosts report their addresses | One line for 4,000 hosts | Three controllers' files must agree, a host can have several addresses there, and each report grows. |
| **The operator, in `host add`** | It is stored with the host's other address, so a new leader has it, and the trust is unchanged. | One more argument for each host. |

**No fallback.** A source that cannot reach the address could try the API's. But a drain would then fill the management network unseen, which is what the operator set out to prevent.

**Checking it.** The doctor probed each stream port from where it ran, and would have failed a good migration network. Only hosts are on that, so in a dry run the source of each move connects.
It goes on to the TLS handshake: a typing slip most likely gives a neighbour's address, where the port is open too.

**The proxy** needs nothing. Its caller's `migrate_uri` already names the address for both ports.

**Tests.** `crates/lab/tests/lab/migration_network.rs`.
