# C12. A far or trickling destination keeps other moves off the link

**Showed.** Behind a move on a path of 20 Mbit/s and 400 ms, a move of 1.6 s took 8.2 s. In the scheduler alone, a destination that takes under 70 KB/s held the link for over half of ten minutes. A drain is delayed; no VM is at risk.

**Cause.** A path on trial holds back all others. A trial lasts 8 to 24 of the peer's round trips, and can be repeated after 250 ms.

**Test.** `known_issue_c12_…` in `engine/src/link/tests/order.rs`, and `core/far-path.sh` in `checks/findings`.

**Still open.** No fix was tried. A move could be allowed to hold back another path's only while it delivers a fair part of the best known rate, or for 300 ms in any 3 s.
