#!/bin/bash
# b's libvirt refuses the domain in Prepare, here by the operator's own hook. A dry run cannot know, and must say what it has not tried.
. "$(dirname "$0")/lib/hosts.sh"
mkdir -p "$W/b/etc/libvirt/hooks"
printf '#!/bin/sh\n[ "$2" != prepare ] || { echo "b takes no guests" >&2; exit 1; }\n' | install /dev/stdin "$W/b/etc/libvirt/hooks/qemu"
host a; host b; boot a web
fleet a b; await 60 listed web || fail "web is not listed"
is_judged() {
    decant vm migrate web --to b --dry-run >"$W/plan" 2>&1
    grep -q 'b takes no guests' "$W/plan" || { grep -Eq '^web .* a +b +decant' "$W/plan" && ! grep -q 'not known' "$W/plan"; }
}
await 120 is_judged || fail "no plan: $(cat "$W/plan")"
cat "$W/plan"
migrate web b
grep -q 'b takes no guests' "$W/outcome" && await 60 runs a web || fail "it was not refused for that"
grep -q '^Not tried: starting' "$W/plan" && fine "the dry run said what it had not tried, and the guest has stayed"
bug "the dry run promised a move that is refused in Prepare"
