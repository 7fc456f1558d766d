#!/bin/bash
# usage: forever-unresolvable.sh [POSTCOPY_TIMEOUT].  With 3s it is the control.
# The destination is lost for good after the commit, and is removed. The source's paused copy must then be the operator's to resolve.
. "$(dirname "$0")/lib.sh"
TOP='bandwidth = "20mbit"' start_fleet
boot web a; fill web 20; SOURCE=$(qemus web)
decant vm migrate web --no-wait --postcopy-timeout "${1:-forever}" &>/dev/null; within 20 phase_is web active && decant migration postcopy web &>/dev/null
within 20 phase_is web postcopy-active || setup_failed "no postcopy"
kill -9 $PID_b $(qemus web | grep -vx $SOURCE)
within 30 decant host remove b &>/dev/null || setup_failed "cannot remove b"
within 40 state_is web held && decant vm resolve web --discard && fixed "the copy was resolved"
vm_list; decant migration show web | head -1; decant vm resolve web --resume; decant vm resolve web --discard
bug "the paused copy is leaving for ever, and cannot be resolved"
