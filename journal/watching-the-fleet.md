# Events come from looking at the fleet, not from hooks in it

## The problem

The page, the metrics and the event stream all need to know what has changed. But the controller keeps few states: `drained`, `blocked` and a
migration's outcome are worked out afresh from the agents' reports, so there is no line of code at which they "happen".

## Options

Medians of 101 calls on a busy machine, 100 minutes into a simulated night of 400 hosts, 3,200 VMs and 1,288 migrations.

| option | cost | |
| --- | --- | --- |
| Emit an event wherever the state machine changes | not built | It would miss the derived states, or keep a second copy of them in the code that safety rests on. |
| Poll the full lists of hosts, VMs and migrations | 6.4 ms and 1.4 MB a time | Most of that is history, which grows all night. |
| Compare a brief view with the last one, ten times a second | 0.15 ms a look that finds nothing | **Chosen.** The page's overview is the same view: 0.24 ms and 67 kB. |

The price is that a state shorter than 100 ms may go untold. Migrations are numbered as the controller hears of them, so one that falls between two
looks still has its end told and counted, once. The plots come from the same looks, so the engine keeps no history for them. A pause of 6 ms falls
between samples, and is drawn as a line with its measured length.

## What using the real tools changed

- **A certificate in a browser speaks for any site.** The API reads no `Content-Type`, and a drain has no body. So a form on another site could
  give commands with the operator's certificate. Commands that carry an `Origin` are now refused, and the browser test submits such a form; with the check
  taken out, that form uncordoned a host.
- **Prometheus expects one server name for a whole job,** and each host's certificate had only its own: 400 hosts would have been 400 jobs. Certificates
  now also hold `host.decant` or `controller.decant`. decant's own peers still check the full name.
- **A scraper would have needed an operator's key,** and with it the right to stop any VM. Hence the `monitor` role.
- **The first screenshot had what needs attention below the fold,** under 400 tiles. It is now at the top.
- **The dirty rate is 0 for most of the first round.** It counts pages written after they were sent, and hot pages are sent last.

## A wrong first try

The audit trail first read every request's body before the handler had judged the caller. That would have let a host's certificate, which no API
serves, make a daemon buffer 2 MB for each request. Their requests are now logged without the body.
