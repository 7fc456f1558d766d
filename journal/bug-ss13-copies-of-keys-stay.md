# SS13. Renamed copies of a guest's keys stayed

**Found by** [the soak of a domain's files](files-soak.md), in four moves of 640. Three of them came back at once with `ONLY`, once the move before was included.

| seed, move | cause | fix |
| --- | --- | --- |
| 818329, 29 | The source took its copy for spent only if it could undefine the domain. A definition that was edited at the last moment was set aside instead, and nobody came back for the keys. | The move's completion spends them, whatever becomes of the definition. |
| 258333, 29 and 691752, 74 | In the move before, the destination had lost power after Finish. It kept the files in place, as it must. But it had no definition, so it dropped its doubt, and never asked for the verdict. The next arrival found files of unknown origin, and saved them for good. | A doubt stands while the guest's state may be the newest, and is synced for that. The verdict removes the files, or leaves them for the guest's next start. |
| 258333, 19 | The tenant destroyed the guest in postcopy, and the move said "could not have its definition locked: Is a directory". A refused definition makes the source keep its keys. | One thread at a time puts an arrived definition on the disk, and a lock that is there already is no error. |

The last was not seen again. By the code, that error needs two threads in `definition::lock` at once, and two do put the definition on the disk: the one that defines the domain, and the one that concludes a move whose QEMU has ended.

**For the destination that lost power,** the first idea was to remove the old files at the domain's next arrival, since the guest plainly lives on other state. It may live on blank state, though, if someone has started it without its own, and the old files are then the only keys.
Only the source's word that its copy was resumed shows that they are a fork.

**Cost.** Until the verdict, no domain of that name starts on that destination, with or without a definition. If the source has forgotten the move too, an operator gives the verdict with `decant vm resolve`.

**The soak** had skipped its count of copies after any move that was held, and had removed the renamed ones itself. It now counts them after `vm resolve` too.

**Tests.** `files/state-copies.py edited` and `lost-power`.
