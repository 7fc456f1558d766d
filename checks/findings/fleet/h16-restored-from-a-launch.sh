#!/bin/bash
# usage: [boot|move] [control]. `state_dir` is copied while a VMM is being launched, and put back long after.
. "$(dirname "$0")/lib/fleet.sh"
fleet a b; mv $W/vmm $W/vmm.real; printf '#!/bin/sh\nsleep 2; exec %s "$@"\n' $W/vmm.real >$W/vmm; chmod +x $W/vmm
if [ "${1:-boot}" = boot ]; then boot web b & else boot web a; decant vm migrate web --to b &>/dev/null & fi
sleep 1; [ -z "$2" ] || wait $!; tar -C $W/b/state -cf $W/backup.tar . 2>/dev/null; wait $!; tar tf $W/backup.tar | grep vms/. | xargs
[ "$(runs_on web)" = b ] || broken "web does not run on b"
stop b; find $W/b/state -type f -delete; tar -C $W/b/state -xf $W/backup.tar; agent b; sleep 4
tail -n 3 $W/b.log; show decant vm list
[ "$(runs_on web)" = b ] || bug "the agent killed a guest that ran"
fine "the guest runs"
