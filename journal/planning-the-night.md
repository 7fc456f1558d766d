# Planning the night: take a host out only with room for all its VMs

## The problem

Ten percent spare is 40 hosts' worth, but it is spread as 57 GB on each, where no 64 GB VM fits, let alone one of 256. The bars are 4.5 h (6 h on half the
link) and 1.2 moves a VM. They pull against each other: using the gaps on unpatched hosts gets more hosts out at once, and each VM put there moves twice.

## The shape

The planner is a pure function of what agents report and of its own last bookings. Bookings are never stored. Each plan keeps those that still make
sense, so none can leak, no disk is on the way from a drain request to the first move, and a new leader needs nothing from the old. We did not build the two
alternatives. Stored reservations need a write a move and a collector for leaks. Planning afresh each time can lose a packing that it had found, with the host half empty.

## What may be spent to get a host out

`decant-lab night --hosts 400`, seeds 101-103, full link. Hours are the mean and the worst.

| while another host is out, allow | hours | moves a VM, mean |
| --- | --- | --- |
| Only patched destinations | 6.96, 13.03 | 1.109 |
| Unpatched ones too | 4.81, 7.18 | 1.143 |
| **Those, and moving others to make room** | 3.72, 4.04 | 1.165 |
| Both, but only until the first host is back | 3.82, 4.01 | 1.162 |

The first wave sets the pace of the night, since each host that comes back empty lets about one more out. Making room there is worth hours, and later it hardly matters, so there is no rule to stop it.

## A wrong guess: that a blocked host should give up its turn at once

"A VM that cannot move blocks only its own host", so at first a blocked host went straight back to waiting, and bookings to a silent host were dropped. On half the
link that missed the bar on three seeds of ten. Without blips the same planner took 1.145 moves, so they were the cause: each lost its room to another host, and room was then made again, by moves.

| half the link, seeds 101-110 | moves a VM: mean, worst | hours: mean, worst |
| --- | --- | --- |
| Give up at once | 1.192, 1.218 | 4.89, 5.33 |
| **Keep turn and bookings for 30 s, and make no room after a failed move** | 1.178, 1.190 | 4.76, 4.98 |

Ten fresh seeds then gave at most 1.183, and 5.61 h. The margin on moves is thin. Up to 0.14 of it is the first wave, and the rest is moves that blips broke.

## Cost

A step rebuilds an index of hosts by free room and looks at eight of them for a VM, so it grows about as the fleet does. The controller rests four times as long as it plans, so planning takes at most a fifth of a core however many events there are.
Our first rule skipped any rest under 2 ms, which left short steps unbounded; the rest now adds up.

With 4,000 hosts the slowest step took 1,064 ms on a loaded machine. The first step of a rollout tried to make room for every host, however often that had failed. It now stops after 32 failures. The slowest step then took 569 ms, again on a loaded machine.
That has a price at this size, as far as two runs with different seeds can tell: at most 348 hosts out instead of 389, and 4.35 h instead of 4.05, for 1.123 moves a VM instead of 1.171.

## The model is wrong in both directions

We wrote the model of a migration from the engine's first rule: resend what was dirtied until a round no longer halves it. The engine then learnt to hold hot pages back, and the model overstates
hot guests by 24 to 42%. We left it so, since that lengthens the simulated night rather than flatters it. `docs/rollouts.md` has the table.
