# RE8. A cancelled stream left its downtime limit on the domain

**Showed.** `virsh migrate-getmaxdowntime` gave the move's 5 s afterwards.

**Found by** the tester who checked a record of domains under load.

**Cause.** It was set before libvirt saved the parameters that it puts back.

**Fix.** The record has the domain's own limit, and a guest that stays gets that back.

**Test.** `checks/findings/libvirt/downtime-outlives-move.sh`.
