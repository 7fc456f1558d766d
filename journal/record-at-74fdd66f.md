# The checks from outside at 74fdd66f, and after the last fixes

Someone who wrote none of the code ran these with debug builds, on a machine with a load of 20 to 150. None found lost data, a second copy or a new wrong answer. Each seed was run once.

## Records under faults

| at | run | seed | moves | faults |
| --- | --- | --- | --- | --- |
| 38a2b7fb | Outsider, `all`, 240 s | 70101 | 236 | 61 |
| 38a2b7fb | Outsider, `mixed`, 120 s | 70102 | 175 | 30 |
| 74fdd66f | Outsider, `storm`, 150 s | 70106 | 421 | 165 |
| 74fdd66f | Outsider, `rollouts`, 200 s | 70104 | 276 | 18 |
| 74fdd66f | Outsider, `drains`, 150 s | 70105 | 276 | 19 |
| 38a2b7fb | The domains' soak, `WRITES POWER_CUTS`, 300 s | 70201 | 63 | 19 |
| 38a2b7fb | The same, `WRITES ONLY=stream QEMU_CONF='migrate_tls_force = 1'`, 150 s | 70202 | 79 | 27 |
| 74fdd66f | The same, `WRITES ONLY=engine SUITE=bookworm`, 180 s | 70204 | 99 | 23 |
| 74fdd66f | The same, `WRITES POWER_CUTS LONG_FAULTS`, 240 s | 70205 | 263 | 23 |

In the domains' soaks only 165 of those 504 moves completed. The others stayed, as when they are ordered while a daemon is down. A `storm` with seed 70103 was stopped unjudged, since it had been given an older build.

These followed the last fixes, on four cores, and found nothing either. Between the two commits only Nova's dry run and the storage unit's bind changed in the product; no run here covers those.

| at | run | seed | moves | faults |
| --- | --- | --- | --- | --- |
| ce4ccece | Outsider, `all`, 180 s | 70107 | 282 | 49 |
| ce4ccece | Outsider, `mixed`, 90 s | 70108 | 174 | 32 |
| ce4ccece | The domains' soak, `WRITES POWER_CUTS`, 150 s | 70207 | 76 | 25 |
| 5b78ede6 | Outsider, `storm`, 75 s | 70109 | 195 | 78 |
| 5b78ede6 | The domains' soak, `WRITES`, 60 s | 70208 | 23 | 5 |

## An operator's trials

Their scripts were not kept.

| at | trial | result |
| --- | --- | --- |
| 38a2b7fb | An old disk had the only copy of a mark. Its guest's disk was blanked with no agent, under a managed save, before an onward move or after a power cut; or was replaced by a rename; or the guest left by `virsh migrate`, or left and came back so. | `host clean` and the way back kept it in all seven. With no such event it was removed, also after a restart of the agent and libvirtd. |
| 38a2b7fb | `host clean --all` in a loop, beside 16 moves of a writing guest | It removed 16 old disks, and the guest read back every write. |
| 38a2b7fb | 40 renewals beside moves, each with a kill of a daemon or of the command, or with a second renewal | Every daemon answered after a restart. A renewed host's revocation shut it out. |
| 38a2b7fb | 13 commands with a viewer's certificate | Each was refused, dry runs too. |
| 38a2b7fb | Imports of six faulty files, and of one with a BOM and CRLF; twelve imports with a kill of the controller | The faulty ones changed nothing, and each repeat gave the same store. An import that is cut short leaves some rules and no host. Two hosts at one address are accepted. 3,002 rules took 41 s. |
| 38a2b7fb | 26 drains under a `systemctl` that takes 2 s to lift the hold on reboots | 18 ended, none under a hold. Eight exited with 3, since their agent was killed and they had no `--wait-blocked`. |
| 74fdd66f | Under QEMU 7.2, 24 moves just after `--prepare`, half with the source's agent killed or frozen | The guest ran once, with every write. Its disk had 16 MiB, so few faults can have met a handshake. |
| 74fdd66f | CDs that the destination lacks, has, or has with other contents; ten moves while the storage's mount options were taken off | As the manual says. |
| 74fdd66f, aca40e4e | A host reboots, autostart brings its domains back, and its libvirtd is frozen before its agent starts | They were `failed` both times before the fix of FS1, and `unknown` both times after it. |

Not tried: a hook's volume, replaced Ceph monitors, vhost-user devices, a TPM under a real power cut, systemd itself, and `enroll`.

## The tests that have changed since f8d81c89

| test | against before |
| --- | --- |
| The lease checks, `failed-tpm.py`, `guest.c`, `state-copies.py`, `ops/stopped-in-postcopy.sh` | As strict. Only a set-up changed, or where a lock is read. |
| `w2-discard.sh`, `qemu_log.rs`, `blocks.rs`, `rules-go-to-etcd.sh` | Stricter. |
| `planted.py` | As strict. Its three new stories each caught their bug at the first try. |
| `writer.py` | Stricter on lost data: any restart makes the old disks precious. It no longer demands that a restarted guest can return to its old volume, which is no longer promised. |
| `disks/seeds.rs`, `disks/fleet.rs` | Stricter on lost data, and likewise narrower on reuse. The tests that keep an old disk now use qcow2, so only the soak has raw ones. The real `host clean` is now repeated until it gives its cause, and a removal still fails the test. |
| `big_vms.rs` | It demands a move where it demanded a refusal. But a request at the pause is now likely and not certain, and nothing tests that removing the mark gives a domain back to the engine. A planted bug also counts as caught if data "came back changed". |
| `ordinary-hosts.sh` | Looser in time: the guest has 60 s to tick after the drain, not 1.5 s. |
| `proxy/admission.py uefi` | The same refusals and files, but its guest no longer runs OVMF's code. |
| The seeds' judge, `blocks.py` | Looser: after a crash, an encrypted qcow2 block whose discard or zeroing was not flushed may read as noise. `test-judge.py` bounds that. |
| `seeded_move.py` | Looser: it waits for the controller after a cut, and makes a base equal by hand once a dry run has refused it. |
