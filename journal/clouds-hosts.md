# Telling a cloud's hosts

**Problem.** A drain put a plain domain on a host with `proxy_socket`, where Nova did not count it and no controller could move it off. Of 16 published domains that belong to a cloud, 8 went unrecognised and were moved: CloudStack's, ZStack's and an older oVirt's.

**Domains** are known by their metadata, or else by SMBIOS strings. OpenStack's SMBIOS string is left out, since plain domains take it to steer cloud-init. A domain that has left its cloud keeps its strings until it restarts, so one element of metadata overrules them.

| a host is known by | why not, or why |
| --- | --- |
| `proxy_socket` alone | Misses every cloud that does not use the proxy. |
| **A cloud's domain that runs there** | Taken, but an emptied host has none, and that is the roomiest. |
| The cloud's configuration files | They outlive the cloud, and would close the host for good. |
| Remembering that it had such a domain | The same, and it needs a command to forget. |
| **The cloud's systemd unit, while it runs** | Taken. It needs no state. OpenNebula has no daemon on a host, and a containerised Nova no such unit, so those must be cordoned when empty. |

No real cloud was run for this: the units' names are from memory, and the marks from published XML.
