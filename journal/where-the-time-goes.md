# Where the time goes

**The question that one machine cannot answer.** When 400 hosts each have a link and a processor of their own, what does a rollout wait for: the links, the processors, the spare memory, or the controller?
On one machine the hosts share their cores, so only stand-ins and a model have been timed at that size.
