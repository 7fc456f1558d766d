# K45. An agent on the emulated machine answered too late

**Showed.** Once, beside a load of 80 and before any move, a test failed because an agent did not answer its controller in time. The like was seen once more, at a load of about 200: in a paging test there, a host did not answer when its first move was ordered.

**Found by** the audit of known issues, in the review of 1d217ea, from what was already written down. Who first saw it is not recorded.

**Cause.** Not traced, and its logs are gone. A controller gives an agent 3 s to connect and 4 s to answer a ping. On an overloaded host the emulated machine [can be silent for 10 s](flaky-tests.md), which would explain it.

**Test.** None, since we cannot reproduce it.

**Not traced.** Nothing was changed. `Testbed::boot` still asks once, on purpose: a start that got no answer may yet be carried out, so a second would be refused for its name. Asking again would also hide an agent that stalls.
