#!/bin/bash
# usage: before|during [etcd|lost]. The controller is killed just before it starts a hook, or while that runs, and is started again.
# With etcd another controller leads by then. With `lost` its records of hooks are gone, as with its machine.
# The hook must run once, and its host be patched.
. "$(dirname "$0")/lib/fleet.sh"; . $HERE/hook.sh
if [ $1 = before ]; then
    # Whichever of these a controller starts first kills it instead.
    mkdir $W/shims
    for it in sh timeout; do
        printf '#!/bin/bash\nmkdir %s 2>/dev/null && exec kill -9 $PPID\nexec %s "$@"\n' $W/killed $(command -v $it) >$W/shims/$it
    done
    chmod +x $W/shims/*
fi
[ "$2" = etcd ] && start_etcd
PATH=$W/shims:$PATH controller; new_host a; add a
[ "$2" = etcd ] && { controller c2; DECANT_CONTROLLER+=,${IP[c2]}:7400; }
decant rollout start a --patch-timeout 60s --no-reboot --no-wait >/dev/null 2>&1
if [ $1 = before ]; then must '[ -e $W/killed ]'; else must '[ $(hooks_alive a) = 1 ]'; fi
stop c1
[ "$2" = lost ] && rm -r $W/c1.hooks
[ "$2" = etcd ] && must grep -q leading $W/c2.log
touch $W/go; must '[ $(hooks_alive a) = 0 ]'; controller
within 30 '[ $(stage_of a) = patched ]'; show decant rollout status; runs=$(wc -l <$W/hooks)
[ $runs = 1 ] || bug "the hook ran $runs times"
[ $(stage_of a) = patched ] || bug "nobody heard the hook end"
fine "the hook ran once, and a is patched"
