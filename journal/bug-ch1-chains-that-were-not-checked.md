# CH1 to CH5. A copy could still lie on the wrong chain

**Found by** the tester of the fixes of [CN1](bug-cn1-defined-base-shows-through.md), [CN2](bug-cn2-whole-copy-on-an-old-base.md) and [CN6](bug-cn6-listed-chain-hides-a-header.md).

| | showed | cause | fix | `files/copied-chains.py` |
| --- | --- | --- | --- | --- |
| CH1 | A top image was copied into a file that lay on nothing, and the running guest read zeros for its base. | The only guard was that QEMU must have the base open. Another disk on that base satisfied it, and a base on the network had none. | The source says what each copy must lie on, unless both XMLs list the chain. | `twice` |
| CH2 | The guest got a qcow2 base as raw. | Only the file was compared. | So is its format. | `raw` |
| CH3 | CN1, with the destination's own definition. | Only the source looked, at the definition that goes along. | If none does, the destination looks at its own. | `own` |
| CH4 | A whole copy was refused though both XMLs listed its base, on NBD. CN1's fix had caused this. | A copy counted as flat if no file was proven below it. | It is flat if the XML lists no chain. | A unit test only |
| CH5 | A base showed through the engine's zeros. | A qcow2 file of version 2 has no mark for zeros. | A blank one is made anew, or refused if it cannot be. | `version` |

Each case failed before its fix. `disks/flattening.rs` has the unit tests. The finder's scripts, which also have the bases on NBD, now end with OK.
