# The checks from outside at aff92364

Three testers who wrote none of the code ran these on Debian 13, at a load of 32 to 115.

## The record

Four runs, two under a controller on etcd and two under the proxy, had 524 moves of domains and 179 faults, 49 of them power cuts that keep unsynced writes.
They show no wrong page, wrong block or second copy. The domains' soak (seed 771231, 240 s) held. With directed trials, 116 promises held, many only in part; 13 were broken; and 86 could not be judged. It found RQ1 to RQ9.

The outsider ran all 20 profiles for 65 s each: `all` 528435, `hosts` 211591, `storm` 332469, `races-faults` 755333, `fast` 679389, `disks` 104941, `calm` 129622, `mornings` 300402, `rollouts` 592851, `crawl` 883875, `drains` 382198, `races` 108458, `silences` 338083, `trickle` 473938, `never` 653156, `mixed` 780278, `busy` 251119, `narrow` 950315, `flows` 47290, `short` 259671. Three failed, each with one STALL:

- **`hosts` and `races-faults`: the judge's error.** The source had already given up, in time, and its guest ran. It was cut off from the controller, so the judge took the move for under way, and counted its silence.
- **`never`:** d to b sent under 3 MB/s for 7.1 s, exactly while c's VMMs were stopped and a move from b to c waited for one. So that move seems to have kept b's link (`MAX_RESERVATION` is 10 s). Inferred from the times; not repeated.

## The labs

- `make demo`, both programs of `make openstack`, and `packaging/try`, plain and with libvirt, passed.
- Of `make libvirt-soak`, the 60 moves, the drain and 300 moves under faults (seeds 935557, 401769 and 339541) passed. 35 kinds passed, and both with vhost-net met [HO2](bug-ho2-slow-setup-fails-own-move.md).
- Of `make confined`, three passed. Five met [PK1 and PK2](bug-pk1-hooks-under-security-modules.md), and AppArmor's NBD case stayed after a pause of 16 s, at a load of 80.
