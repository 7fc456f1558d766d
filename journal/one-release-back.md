# One release back, and no further

**The problem.** Code for 0.1.0 and 0.2.0 was in about 60 places, and 14 bug files came of it. To turn 0.2.0 away from a move that it would get wrong, a source listed an English sentence among the guest's RAM regions.
Two settings, `fallback_migrate_uri` and `fallback_plaintext`, sent QEMU's stream round the agents. That took a second set of certificates, a planner that knew which hosts could fall back, and a bug of its own (CA4).

## What went

| | in its place |
| --- | --- |
| The sentences, and each check of what an old peer would miss | The handshake needs `give-back`, which 0.3.0 was the first to offer. The controller refuses an older agent by its version. |
| About 35 older names of commands, flags and keys | An error. For a command or flag it gives the new name. |
| Controllers of two releases that take turns | The record `term` has a format. See below. |
| The stream that went round the relay | Nothing. A destination refuses such an offer from 0.3.0, with the remedy. |
| `fallback_uri`, to which nothing connected | `trust_peers` |

## No older controller leads

0.3.0 and its elders ignore keys that they do not know, so a new record `format` would not have stopped them. They do refuse a record that they cannot parse, and their message asks whether a later release wrote it.
So `term`, which every release reads, went from a number to `{"term": N, "format": 4}`. It is written with the first write of a term, before any other record of the new format.
An older controller may still win etcd's lease before it reads that, and then exits. That costs its successor one lease, 4 s, so the changelog says to upgrade the controllers together.
The price is that a controller goes back only with a copy of the store. This ends MX5. MX4 and MX6 went with upgrades from 0.2.0 in mid-patch.

## The renamed key

A rollout's own `apt-get upgrade` installs decant with nobody watching, and 0.3.0 refuses `trust_peers`, so the file cannot be changed ahead. There were three ways.

| | |
| --- | --- |
| Accept both keys | Code for older programs, for good. |
| Refuse the old key, and no more | Each patched host's agent stays down, and the rollout stops. |
| Refuse it, and have the package rewrite the file | Chosen. `packaging/upgrade-config` keeps the old file beside the new. |

## What stayed

- **Every reader of stored records,** `former_moves.rs` among them. A review proposed to delete it and to refuse such a record, but what any release stored must open.
- **What 0.3.0 asks of its peers:** `can_fall_back`, `is_current`, the feature `qemu-stream`, and the comment at the end of a stream's cookie. This release sends them and reads none. They can go once 0.3.0 is no longer the last release.

## Checks on the default settings

Only 7 of the 210 scripts on `hosts.sh` ran without trust. With the default turned round, 124 scripts passed as they were. 43 failed, each looked at by its last line: they use block devices, NBD servers or
local disks under QEMU's stream, which the default refuses. Those export `TRUST=1`, and so do the scripts that `make test` does not run.

Three tests had used the direct stream to turn the fallback off, or to hold a stream. They now demand that the stream takes over and says why, or hold the reply to Perform.
