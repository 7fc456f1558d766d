# What 400 real agents broke

## The controller read the same reports over and over

Agents first sent their whole report on every change, and the controller fetched another after each command. At 60 hosts that already cost 0.22 cores, and 0.55 in the busiest second; the bar is one core at 400.
The profile was JSON parsing and allocation: twelve VMs' settings and up to 64 ended migrations, nearly all as before.

| option | |
| --- | --- |
| Send reports less often | Not built. It would delay every drain's next move. |
| Leave out what is unchanged, and still fetch after commands | Not built. A fetched report that overtakes the stream leaves the next delta with the wrong base. |
| **Deltas, on one ordered stream** | 0.13 cores, and 0.29 in the busiest second, at 60 hosts. At 400: 0.34 and 0.46. |

After a command the controller now asks only for the agent's clock, and waits until the stream has passed it. That also removed the code that put reports in order.

## A starved agent closed its own link

The first run stopped with 8 hosts to go. On two sources, every migration had stood still since the first wave, and nothing was logged. It came back with 80 hosts held to two cores.
An agent that hardly ran had measured its link at 397 bytes a second, from one tiny frame. A guest's handover then turned pacing on at that rate, and one frame of 256 KiB was charged at it: the next could go in 681 s.
Three more cases showed waits of 311 to 456 s, with guests waiting on the link.

We had first suspected a lost wake-up in the scheduler. Pacing now has a floor of 10 Mbit/s, and a rate is not believed from a few bytes. The same seed then finished in 82 s.

## Threads

With five threads for each guest, counting the lab's own, and about 19 for each agent, 400 hosts would have needed over 31,000 of this kernel's 32,768 ids. The lab now listens to all guests on one thread,
and these guests have no heartbeat, which leaves about 23,000.
