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

## Where the hours go, and why 1.25 times the bound was missed

The aim was 1.25 times the lower bound, or 3.40 h. We expected to find the rest in bad packing. So `night` now shares its hours out by where the spare capacity was. 400 hosts, the mean of seeds 7001-7010:

| the spare capacity was | hours | in the bound |
| --- | --- | --- |
| On hosts being patched | 2.51 | 2.51 |
| On hosts that never came back | 0.42 | 0 |
| Vacated on draining hosts | 0.23 | 0.21 |
| Held for VMs on their way | 0.27 | 0 |
| Free on patched hosts: being filled, in fragments, or waiting for the night's last host | 0.29 | 0 |
| Free on unpatched hosts | 0.07 | 0 |

The guess was wrong. Until hosts are lost, 39 are out in every wave, and 40 cannot be: sizes are multiples of 4 GB, so each host wastes 1 GB. The bound leaves out two things that no planner can avoid.
A host that never returns takes its capacity with it. And a host that comes back empty takes as long to fill as another takes to drain, about 220 s with the pages that go twice. The first four rows alone come to 3.43 h.
By arithmetic, 400 turns of 1,120 s, over 39 places less those lost, take 3.5 h, or 1.29 times the bound, before the 30 minutes' wait for a last host that never returns.

What could be won was tried with no host failing, on one seed, by the mean time at which a host was handed over. Whole waves of 39 at 1,121 s would give 5,400 s.

| | seconds | moves a VM |
| --- | --- | --- |
| As it was | 5,441 | 1.162 |
| Smallest VM first | 5,464 | 1.163 |
| Two moves from a host at once; twelve | 5,435; 5,410 | 1.145; 1.189 |
| Hosts that are slowest to drain first | 5,451 | 1.158 |
| Quick hosts at the start of each wave | 5,433 | 1.162 |
| **Each draining host fills one patched host** | 5,380 | 1.159 |

With that the ten seeds take 3.80 h, or 1.40 times the bound, against 3.83 h before: less than seeds differ by. Half the link takes 4.62 h against 4.79, and 100 hosts 4.07 h against 4.43 (five seeds each, with fewer hosts lost in the later runs).
What is left is at the end: a twelfth wave of a few hosts costs a whole turn. Staggering the waves and bringing them together again for the last might save half a turn, about 4%. We did not build that.

## Cost

A step rebuilds an index of hosts by free room and looks at eight of them for a VM, so it grows about as the fleet does. The controller rests four times as long as it plans, so planning takes at most a fifth of a core however many events there are.
Our first rule skipped any rest under 2 ms, which left short steps unbounded; the rest now adds up.

With 4,000 hosts the slowest step took 1,064 ms on a loaded machine. The first step of a rollout tried to make room for every host, however often that had failed. It now stops after 32 failures. The slowest step then took 569 ms, again on a loaded machine.
That has a price at this size, as far as two runs with different seeds can tell: at most 348 hosts out instead of 389, and 4.35 h instead of 4.05, for 1.123 moves a VM instead of 1.171.

## The model is wrong in both directions

We wrote the model of a migration from the engine's first rule: resend what was dirtied until a round no longer halves it. The engine then learnt to hold hot pages back, and the model overstates
hot guests by 24 to 42%. We left it so, since that lengthens the simulated night rather than flatters it. `docs/rollouts.md` has the table.
