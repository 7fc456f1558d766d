# K45. An agent on the emulated machine answered too late

**Showed.** Once, beside a load of 80 and before any move, a test failed because an agent did not answer its controller in time. It was not seen again at loads of up to 160.

**Cause.** Never traced. The machine may only have been slow: `Testbed::boot` asks once, where the lab's other calls try again.

**Test.** None, since we cannot reproduce it.

**Still open.** Nothing was changed.
