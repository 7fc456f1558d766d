# shellcheck shell=bash
# shellcheck disable=SC2034 # The steps use them.
# What the steps share. See /usr/share/doc/decant/host-steps.md.
set -euo pipefail
shopt -s inherit_errexit
export LC_ALL=C

STEPS=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
# There from a reboot step until `confirm`. It names the kernel and its seconds until the next boot has read them.
TRIAL=/etc/decant/kernel-trial
# Has `armed` while the trial's time runs, and `expired` once it is up. Only one of `confirm` and `trial` can take the first away.
TIMER=/run/decant-trial
# Its name comes early, so that a site's own settings win.
WATCHDOG_SETTINGS=/etc/systemd/system.conf.d/00-decant-trial.conf
# Where those settings stay until the next boot, for a watchdog that cannot be stopped.
FEEDING_SETTINGS=/run/systemd/system.conf.d/${WATCHDOG_SETTINGS##*/}
GRUB_SETTINGS=/etc/default/grub.d/zz-decant.cfg
GRUB_MENU=/boot/grub/grub.cfg

running=$(uname -r)
kernel=${DECANT_KERNEL-}

fail() {
    echo "$*" >&2
    exit 1
}

has() { command -v "$1" >/dev/null; }

is_stopping() { [ "$(systemctl is-system-running)" = stopping ]; }

# Whether closing the watchdog that systemd uses is known to stop it.
can_stop_watchdog() {
    local flags
    [ -e /dev/watchdog ] || return 0
    flags=$(cat /sys/class/watchdog/watchdog0/nowayout /sys/module/ipmi_watchdog/parameters/nowayout 2>/dev/null) || true
    [[ $flags = *[0N]* && $flags != *[1Y]* ]]
}

# Whether that watchdog runs with nobody to feed it, and so will reset the host.
is_watchdog_abandoned() {
    [ "$(cat /sys/class/watchdog/watchdog0/state 2>/dev/null)" = active ] &&
        [ -z "$(find /proc/[0-9]*/fd -lname '/dev/watchdog*' -print -quit 2>/dev/null)" ]
}

has_guests() { compgen -G '/run/libvirt/qemu/*.xml' >/dev/null || systemctl --quiet is-active decant-hold-reboot.service; }

initrd_of() {
    for file in "/boot/initrd.img-$1" "/boot/initramfs-$1.img"; do
        [ ! -s "$file" ] || { echo "$file" && return; }
    done
    fail "kernel $1 has no initramfs in /boot"
}

check_installed() {
    [ -s "/boot/vmlinuz-$1" ] || fail "kernel $1 is not installed: there is no /boot/vmlinuz-$1"
    [ -s "/lib/modules/$1/modules.dep" ] || fail "kernel $1 has no modules in /lib/modules"
    initrd_of "$1" >/dev/null
    entry_of "$1" >/dev/null
}

# The ID of a kernel's entry in GRUB's menu. GRUB would silently take its first entry for one that does not exist.
entry_of() {
    local id
    if has update-grub; then
        id=$(grep -o "'gnulinux-[^']*-advanced-[^']*'" $GRUB_MENU | tr -d "'" | grep -F "gnulinux-$1-advanced-" | sed -n 1p) || true
        ! grep -qF "'gnulinux-advanced-${id#*-advanced-}'" $GRUB_MENU || id="gnulinux-advanced-${id#*-advanced-}>$id"
    elif has grubby; then
        id=$(grubby --info "/boot/vmlinuz-$1" | sed -n 's/^id="\(.*\)"$/\1/p' | sed -n 1p) || true
    else
        fail "these steps know only GRUB, by update-grub or grubby; name steps of your own in /etc/decant/agent.toml"
    fi
    [ -n "$id" ] || fail "GRUB's menu has no entry for kernel $1"
    echo "$id"
}

rebuild_menu() {
    local said
    said=$(update-grub 2>&1) || fail "$said"
}

# pin RELEASE [NEXT]: any boot is of that kernel, until one other than NEXT is installed. So a pin that
# is left behind holds back no later patch. It takes effect with the menu's next rebuild.
pin() {
    local image=/boot/vmlinuz-$1 entry known
    entry=$(entry_of "$1")
    has update-grub || { grubby --set-default "$image" >/dev/null && return; }
    mapfile -t known < <(printf '%s\n' /boot/vmlinuz-* "/boot/vmlinuz-${2:-$1}" | sort -u)
    mkdir -p "${GRUB_SETTINGS%/*}"
    cat >$GRUB_SETTINGS.new <<END
# decant has GRUB boot this kernel until one is installed that is not listed here. To end that now, delete this file and run update-grub.
if [ -e ${image@Q} ] && ! ls /boot/vmlinuz-* | grep -qvxF$(printf ' -e %s' "${known[@]@Q}"); then
    GRUB_DEFAULT=${entry@Q}
    case "\$GRUB_CMDLINE_LINUX" in *panic=*) ;; *) GRUB_CMDLINE_LINUX="\$GRUB_CMDLINE_LINUX panic=10" ;; esac
fi
END
    sync $GRUB_SETTINGS.new
    mv $GRUB_SETTINGS.new $GRUB_SETTINGS
}

is_default() {
    if has update-grub; then
        grep -qF "set default=\"$(entry_of "$1")\"" $GRUB_MENU
    else
        [ "$(grubby --default-kernel)" = "/boot/vmlinuz-$1" ]
    fi
}

# Has any reset boot the kernel that runs, and not the one that is to be tried.
pin_running() {
    pin "$running" "$kernel"
    ! has update-grub || is_default "$running" || rebuild_menu
    is_default "$running" || fail "GRUB does not take kernel $running for its default, so a bad kernel would have no fall-back"
}

# Has the next boot go back to the kernel that runs now, unless it is confirmed in time.
begin_trial() {
    check_installed "$kernel"
    pin_running
    mkdir -p "${WATCHDOG_SETTINGS%/*}"
    printf '%s\n' '# Only while decant tries a kernel.' '[Manager]' "RuntimeWatchdogSec=$DECANT_TRIAL_SECONDS" \
        "KExecWatchdogSec=$DECANT_TRIAL_SECONDS" >$WATCHDOG_SETTINGS
    echo "$kernel $DECANT_TRIAL_SECONDS" >$TRIAL
    # This also has systemd read those settings.
    systemctl --quiet enable decant-trial.service
    sync $WATCHDOG_SETTINGS $TRIAL
}

# A failure would tell the controller that no reboot is to come, and the shutdown itself can end systemctl with one.
go_down() {
    SYSTEMCTL_SKIP_AUTO_KEXEC=1 SYSTEMCTL_SKIP_AUTO_SOFT_REBOOT=1 systemctl "$1" || is_stopping
}
