#!/bin/bash
# usage: steps.sh apt|upgrade|dnf|trial|watchdog|guest|raid
# The package's steps, on a throwaway copy of this machine with no /sys. apt and dpkg are real, and know only packages that are made here.
# GRUB, dnf, kexec and systemd are stand-ins that take notes. `make kexec` has the real ones.
# shellcheck disable=SC1003,SC2015 # `bug` is meant for whichever part of a line fails.
[ "${INSIDE-}" ] || INSIDE=1 exec unshare --mount --net "$0" "$@"
broken() { echo "SET-UP FAILED: $*"; exit 2; }
bug() { cat "$R/said" "$R/calls"; echo "BUG: $*"; exit 1; }
steps=$(realpath "$(dirname "$0")/../../../packaging/steps") R=/run/root OLD=6.1.0-1 NEW=6.2.0+x-1
mount -t tmpfs tmpfs /run && mkdir /run/{upper,work,root} && mount -t overlay -o lowerdir=/,upperdir=/run/upper,workdir=/run/work overlay $R ||
    broken "cannot mount"
mkdir -p $R/{steps,stand-ins,repo,etc/decant,dpkg/{info,updates}} && cp "$steps"/* $R/steps
for it in boot run dev sys etc/apt etc/default etc/systemd var/lib/apt var/cache/apt usr/lib/modules; do
    mkdir -p $R/$it; mount -t tmpfs tmpfs $R/$it || broken "cannot mount $it"
done
touch $R/{calls,said,dpkg/status,dev/null,etc/default/grub}; mount --bind /dev/null $R/dev/null; mount -t proc proc $R/proc; ln -s /proc/self/fd $R/dev/fd
mount --bind $R/dpkg $R/var/lib/dpkg; mkdir -p $R/{boot/grub,etc/apt/{apt.conf.d,preferences.d},var/{lib/apt/lists,cache/apt/archives}/partial}
# Only the programs that are named here can be run, so no real one of those others is.
for it in bash sh env cat ls mv rm mkdir touch sed grep awk tr sort sync sleep dirname realpath tar diff find ldconfig start-stop-daemon \
    apt-get apt-cache dpkg dpkg-{deb,split,query}; do ln -s "$(PATH=/usr/sbin:/usr/bin:/sbin command -v "$it")" $R/stand-ins; done

stand_in() { printf '#!/bin/sh\necho "%s $*" >>/calls\n%s\n' "$1" "${2-}" >"$R/stand-ins/$1"; chmod +x "$R/stand-ins/$1"; }
run() { env -i PATH=/stand-ins DECANT_KERNEL="${KERNEL-$NEW}" DECANT_REBOOT="${REBOOT-kexec}" DECANT_TRIAL_SECONDS=1 "$(command -v chroot)" $R "$@" </dev/null &>$R/said; }
step() { : >$R/calls; run "/steps/$1" "${@:2}"; }
has_called() { grep -q -- "$1" $R/calls; }
has_said() { grep -qF -- "$1" $R/said; }
boots() { echo "$1" >$R/release; rm -rf $R/run/*; }
default_is() { grep -qF "set default=\"$1\"" $R/boot/grub/grub.cfg; }
entry() { echo "gnulinux-advanced-id>gnulinux-$1-advanced-id"; }
put_kernel() { mkdir -p "$1"/{boot,usr/lib/modules/"$2"}; echo x | tee "$1"/boot/{vmlinuz,"${3-initrd.img}"}-"$2${4-}" "$1/boot/vmlinuz-$2" >"$1/usr/lib/modules/$2/modules.dep"; rm -f "$1/boot/vmlinuz-$2.img"; }
# package NAME VERSION: packs what is in /run/NAME.
package() {
    mkdir -p "/run/$1/DEBIAN"; printf '%s\n' "Package: $1" "Version: $2" 'Architecture: all' 'Maintainer: none' 'Description: none' >"/run/$1/DEBIAN/control"
    dpkg-deb -Znone -b "/run/$1" "$R/repo/$1-$2.deb" >/dev/null || broken "cannot pack $1"
    { cat "/run/$1/DEBIAN/control"; echo "Filename: ./$1-$2.deb"; stat -c 'Size: %s' "$R/repo/$1-$2.deb"
        printf 'SHA256: %.64s\n\n' "$(sha256sum <"$R/repo/$1-$2.deb")"; } >>$R/repo/Packages
}

boots $OLD; stand_in uname 'cat /release'; stand_in kexec; stand_in systemd-run
# shellcheck disable=SC2016 # For the stand-ins.
{
    stand_in systemctl 'case $* in *is-active*) exit 3 ;; is-system-running) cat /run/state 2>/dev/null ;; esac'
    stand_in grub-probe 'cat /abstraction 2>/dev/null || true'; stand_in grub-reboot; stand_in grub-editenv
    stand_in update-grub 'GRUB_DEFAULT=0; for it in /etc/default/grub /etc/default/grub.d/*.cfg; do [ ! -e $it ] || . $it; done
        exec >/boot/grub/grub.cfg; q=\'"'"'; echo "set default=\"$GRUB_DEFAULT\""; echo "submenu ${q}gnulinux-advanced-id$q"
        for it in $(ls -r /boot/vmlinuz-*); do echo "menuentry ${q}gnulinux-${it#*-}-advanced-id$q linux $it $GRUB_CMDLINE_LINUX"; done'
}
echo 'deb [trusted=yes] file:/repo ./' >$R/etc/apt/sources.list; echo 'DPkg::Path "/stand-ins"; APT::Sandbox::User "root";' >$R/etc/apt/apt.conf
if [ "$1" != dnf ]; then
    for release in $OLD $NEW; do
        put_kernel "/run/linux-image-$release" "$release"; package "linux-image-$release" 1; package "linux-headers-$release" 1
    done
    run dpkg -i /repo/linux-{image,headers}-$OLD-1.deb && run update-grub || broken "$(cat $R/said)"
fi

case $1 in
apt)
    for KERNEL in 6.2 6.2.0.x-1 $OLD-; do
        ! step install && has_said "apt knows no package" && [ "$(ls $R/usr/lib/modules)" = $OLD ] || bug "apt has taken $KERNEL for a pattern or an order"
    done; unset KERNEL
    step install && [ -e $R/boot/vmlinuz-$NEW ] || bug "the kernel is not installed"
    run dpkg-query --show linux-headers-$NEW || bug "the new kernel lacks the headers that the old one has"
    default_is "$(entry $OLD)" || bug "a reset would boot the untried kernel"
    mv $R/boot/initrd.img-$NEW /run; ! step install && has_said "no initramfs" || bug "a kernel with no initramfs counts as installed"
    touch $R/boot/vmlinuz-6.3; run update-grub; default_is 0 || bug "the pin holds back a later kernel" ;;
upgrade)
    for version in 1 2; do
        mkdir -p /run/hypervisor/{etc,DEBIAN}; echo "# defaults $version" >/run/hypervisor/etc/stand-in.conf
        echo /etc/stand-in.conf >/run/hypervisor/DEBIAN/conffiles; package hypervisor $version
    done
    run dpkg -i /repo/hypervisor-1.deb || broken "$(cat $R/said)"; echo mine >>$R/etc/stand-in.conf
    KERNEL='' REBOOT=full
    step install && run dpkg-query --show hypervisor && has_said 2 || bug "the upgrade stops at an edited file"
    grep -q mine $R/etc/stand-in.conf || bug "the edited file is replaced"
    step reboot && has_called 'systemctl reboot' && [ ! -e $R/etc/decant/kernel-trial ] || bug "no plain reboot"
    echo 'deb [trusted=yes] file:/gone ./' >$R/etc/apt/sources.list; ! step install || bug "a host that reaches no mirror counts as patched" ;;
dnf)
    rm $R/stand-ins/{apt-get,update-grub,grub-*}; put_kernel $R $OLD initramfs .img; put_kernel $R/new $NEW initramfs .img
    stand_in rpm "printf '%s\n' '$OLD kernel' '$OLD kernel-modules' '$OLD kernel-tools' '5 kernel-devel'"; stand_in grub2-reboot; stand_in grub2-probe
    stand_in dnf "mv /new/boot/* /boot; mv /new/usr/lib/modules/* /usr/lib/modules; echo /boot/vmlinuz-$NEW >/default; [ -e /whole ]"
    # shellcheck disable=SC2016
    stand_in grubby 'case $1 in --info) echo "id=\"machine-${2#*-}\"" ;; --set-default) echo $2 >/default ;; --default-kernel) cat /default ;; esac'
    ! step install && has_called "install kernel-core-$NEW kernel-$NEW kernel-modules-$NEW\$" || bug "dnf is not asked for what the old kernel has"
    grep -qF $OLD $R/default || bug "an install that fails leaves the new kernel the default"
    step install && step reboot && has_called "grub2-reboot machine-$NEW" && has_called 'args panic=10' && grep -qF $OLD $R/default || bug "no single try"
    boots $NEW; step trial keep; grep -qF $NEW $R/default || bug "the new kernel is not kept" ;;
trial)
    step install || broken "$(cat $R/said)"
    stand_in kexec false; ! step kexec && ! has_called 'systemctl kexec' || bug "a kernel that is not loaded is jumped to"; stand_in kexec
    step kexec && has_called "--load /boot/vmlinuz-$NEW --initrd /boot/initrd.img-$NEW .*panic=" && has_called 'systemctl kexec' || bug "no kexec"
    has_said "no watchdog" || bug "nothing is said of the missing watchdog"
    boots $NEW; step trial begin; [ -e $R/run/libvirt/decant-drained ] || bug "a domain could start on trial"
    ! step install || bug "a kernel on trial could become the fall-back"
    step trial wait; has_called 'systemctl reboot' || bug "a kernel that is not confirmed stays"
    ! step confirm || bug "a host that is going down is confirmed"
    for release in $OLD $NEW; do boots "$release"; step trial begin && step trial wait && ! has_called reboot || bug "a later boot is undone too"; done
    boots $OLD; step reboot && has_called "grub-reboot $(entry $NEW)" && default_is "$(entry $OLD)" || bug "no single try by a full boot"
    boots $NEW; step trial begin; echo stopping >$R/run/state; ! step confirm || bug "a host that is shutting down is confirmed"; rm $R/run/state
    step confirm && has_called decant-keep-kernel && step trial wait && ! has_called reboot || bug "a confirmed host reboots"
    [ -z "$(find $R/etc/decant/kernel-trial $R/etc/systemd -type f 2>/dev/null)" ] || bug "the trial has left files"
    default_is "$(entry $OLD)" || bug "a crash under the first guests would boot the same kernel"
    step trial keep; default_is 0 || bug "the pin outlasts the trial"
    boots $OLD; step trial keep; default_is "$(entry $OLD)" || bug "a way back to an older kernel is not kept" ;;
watchdog)
    # The stand-in for systemd has the watchdog open while a setting names it. Closing it stops it only if it `obeys`.
    dog=$R/sys/class/watchdog/watchdog0; mkdir -p $dog; touch $R/dev/watchdog; stand_in modprobe; rm $R/stand-ins/find; stand_in find 'cat /holder'
    # shellcheck disable=SC2016
    stand_in systemctl 'case $* in *is-active*) exit 3 ;; daemon-reload)
        if [ ! -e /deaf ] && grep -rqs "^RuntimeWatchdogSec=1" /etc/systemd /run/systemd; then echo systemd >/holder; exit; fi
        : >/holder; [ ! -e /obeys ] || echo inactive >/sys/class/watchdog/watchdog0/state ;; esac'
    step install || broken "$(cat $R/said)"
    try() { boots $OLD; step kexec || broken "$(cat $R/said)"; boots $NEW; step trial begin; echo active >$dog/state; echo "$1" >$dog/nowayout; }
    for nowayout in 1 0; do
        try $nowayout; step confirm && [ -s $R/holder ] || bug "nothing feeds a watchdog that has not stopped, with nowayout=$nowayout"
        [ -z "$(find $R/etc/systemd -type f)" ] || bug "the next boot would start the watchdog too"
    done
    touch $R/obeys; try 0; step confirm && [ ! -s $R/holder ] || bug "a watchdog that can be stopped is not"
    rm $R/obeys; touch $R/deaf; try 1; ! step confirm || bug "a host is confirmed, and its watchdog is about to reset it" ;;
guest)
    step install && step kexec || broken "$(cat $R/said)"; boots $NEW; step trial begin
    mkdir $R/run/libvirt/qemu; touch $R/run/libvirt/qemu/web.xml
    # The guest leaves in the timer's third sleep. The first is the trial's own time.
    rm $R/stand-ins/sleep
    # shellcheck disable=SC2016
    stand_in sleep '[ "$(grep -c ^sleep /calls)" != 3 ] || rm /run/libvirt/qemu/web.xml'
    step trial wait; [ ! -e $R/run/libvirt/qemu/web.xml ] || bug "the trial's timer reboots the host under a guest"
    has_called 'systemctl reboot' || bug "a kernel that is not confirmed stays" ;;
raid)
    step install || broken "$(cat $R/said)"; printf '%s\n' diskfilter mdraid1x >$R/abstraction
    ! step reboot && ! has_called 'systemctl reboot' || bug "a kernel that has failed is tried with no way back"
    REBOOT=full; step reboot && has_said "no fall-back" && default_is "$(entry $NEW)" && ! has_called grub-reboot || bug "a full boot does not go on" ;;
*) broken "name a case" ;;
esac
echo "OK: $1"
