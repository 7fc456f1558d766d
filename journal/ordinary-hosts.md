# Hosts as operators have them

Public reports, tried on decant, gave hosts between which `virsh migrate` works and a drain did not. `libvirt/ordinary-hosts.sh` has the cases that need real hosts.

| ID | what blocked the drain | cause | fix |
| --- | --- | --- | --- |
| FR2 | An emptied host refused guests on `br-lan`, after every dry run had passed. | A bridge counted as the guests' only while one of the host's domains named it. | The agent notes each bridge that a guest has run on. The doctor's warning, which we considered, would still have left the night blocked. |
| FR5 | A host was ruled out for a CPU feature that the guest had disabled. | `host-passthrough` stood for all of its host's features. | Those with `policy='disable'` are left out. |
| FR6 | Under the modular daemons, a rebooted host was ruled out for libvirt's networks. | They start at the first call about a network, and the agent only read their directory. | It makes such a call whenever it asks for QEMU's capabilities. Debian has no `virtnetworkd`, so a relay plays that in the test. |
| FR8 | A server that was stuck in BUILD held a drain for good. | Only the first list had a limit on its age. | The lookups by ID have it too. |
| FR11 | With `/var` mounted `noexec`, each move failed, though the doctor passed. | QEMU could not map the library that gives it shared RAM. | The library then goes where a confined host has it, in `/usr/lib`. If that is no good either, the engine is refused beforehand. |
| FR12 | Each drain read all shelved servers. | The age was checked only after the list had come. | Nova is given `changes-since`. |

## FR3 stays

With `migrate_tls_force`, Begin accepts the flag for TLS and does nothing else with it. We guessed that only Begin looks at the setting, and gave it that flag whenever the agents' streams have TLS.
**Prepare looks at it too,** and with the flag it makes QEMU expect TLS, for the stream and for its NBD server. So the change only made a dry run pass whose move would fail, and was taken out.

What is left to try: give Prepare the flag, and clear `tls-creds` in the new QEMU, whose sockets are local and relayed under the agents' TLS. The NBD server would have to be started anew.
