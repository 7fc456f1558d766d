# A zone in a night

## The problem

At 39a7c91 the planner knew only memory, and its simulated night had like hosts and no racks. With three CPU generations added to that model, 400 hosts
did not end in six hours, and 240,000 moves were refused. With racks of 40 behind 125 Gbit/s the night was a quarter longer, since ties went by name and so to neighbours.
