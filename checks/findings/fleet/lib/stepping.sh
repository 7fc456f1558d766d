# shellcheck shell=bash
# Sourced. The hosts of fleet.sh, with steps of their own, which keep to docs/host-steps.md.
# A host's old kernel is the release that `setarch --uname-2.6` shows, and its new one is this machine's.
# shellcheck source=fleet.sh
. "$(dirname "${BASH_SOURCE[0]}")/fleet.sh"
NEW=$(uname -r) OLD=$(setarch --uname-2.6 uname -r)
cat >"$W/step" <<END
#!/bin/sh
d=$W/\$2
case \$1 in
kexec|reboot) echo "\$DECANT_KERNEL \$DECANT_TRIAL_SECONDS" >\$d/next.new; mv \$d/next.new \$d/next ;;
confirm) rm -f \$d/armed; [ ! -e \$d/expired -a ! -e \$d/next ] || exit 1; cp \$d/kernel \$d/default ;;
esac
END
chmod 755 "$W/step"
agent() {
    local as=(); [ "$(cat "$W/$1/kernel")" = "$NEW" ] || as=(setarch --uname-2.6)
    daemon "$1" unshare -m --propagation unchanged sh -c "$BOOTED" "$W/$1/boot_id" "${as[@]}" decant agent --config "$W/$1.toml"
}
# boot_into HOST KERNEL CAUSE
boot_into() {
    echo "$1 BOOT $2 $3" >>"$W/steps.log"
    power_off "$1"; rm -f "$W/$1"/{armed,expired,next}; echo "$2" >"$W/$1/kernel"; sleep 0.5; agent "$1"
}
# What the firmware, GRUB and the trial's timer would do. A file `crash` in the host's folder crashes it.
firmware() {
    local d=$W/$1 kernel seconds
    while sleep 0.1; do
        if [ -e "$d/next" ]; then
            read -r kernel seconds <"$d/next"; [ -n "$seconds" ] || kernel=$(cat "$d/default")
            boot_into "$1" "$kernel" step; [ -z "$seconds" ] || echo $((SECONDS + seconds)) >"$d/armed"
        elif [ -e "$d/crash" ]; then rm "$d/crash"; boot_into "$1" "$(cat "$d/default")" crash
        elif [ -e "$d/armed" ] && ((SECONDS >= $(cat "$d/armed" || echo 99999))) && mv "$d/armed" "$d/expired"; then boot_into "$1" "$(cat "$d/default")" timer
        fi
    done 2>/dev/null
}
# stepping_fleet HOST...
stepping_fleet() {
    controller c1; local name step table
    for name; do
        mkdir -p "$W/$name"; echo "$OLD" | tee "$W/$name/default" >"$W/$name/kernel"; table="[steps]"$'\n'"records = '$W/$name/records'"
        for step in install kexec reboot confirm; do table+=$'\n'"$step = ['$W/step', '$step', '$name']"; done
        new_host "$name" "$table"; firmware "$name" &
    done
    for name; do add "$name"; done
}
