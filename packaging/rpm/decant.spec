# packaging/build defines `release_version`, and `staged`: the directory that has the package's files.
%global __os_install_post %{nil}
%global _build_id_links none

Name: decant
Version: %{release_version}
Release: 1
Summary: Live migration that empties hosts of their running VMs
License: MIT
Requires: iproute, iproute-tc, systemd, util-linux
Requires(post): systemd
Requires(preun): systemd
Suggests: libvirt-daemon-kvm

%description
The agent that runs and moves a host's VMs, the controller that plans drains
and rollouts, and the operator's commands.

%install
cp -a "%{staged}/." "%{buildroot}"
mv "%{buildroot}/lib/systemd" "%{buildroot}/usr/lib"
mv "%{buildroot}/usr/share/zsh/vendor-completions" "%{buildroot}/usr/share/zsh/site-functions"

%post
systemd-sysusers decant.conf
/usr/share/decant/upgrade-config /etc/decant/agent.toml
[ -d /run/systemd/system ] || exit 0
systemctl daemon-reload
# libvirt looks for hooks only as it starts or reloads. A reload touches no domain.
for unit in libvirtd.service virtqemud.service; do
    ! systemctl --quiet is-active $unit || systemctl reload $unit
done
[ "$1" -gt 1 ] || exit 0
# Guests run on, and the new agent takes them over. The proxy's restart would break its callers' connections.
systemctl try-restart decant-agent.service decant-controller.service
if systemctl --quiet is-active decant-proxy.service; then
    echo "decant's old proxy is still running. Run 'systemctl restart decant-proxy' as soon as no migration is open."
fi

%preun
[ "$1" = 0 ] || exit 0
# Guests run on without the agent, so their memory stays mounted.
[ ! -d /run/systemd/system ] || systemctl disable --now decant-agent.service decant-proxy.service decant-controller.service decant-etcd.service decant-trial.service
! systemctl --quiet is-active decant-keep-kernel.service 2>/dev/null || systemctl stop decant-keep-kernel.service
[ ! -d /run/systemd/system ] || systemctl stop decant-hold-reboot.service
rm -f /run/libvirt/decant-drained /etc/decant/kernel-trial /etc/systemd/system.conf.d/00-decant-trial.conf

%files
/usr/bin/decant
%dir /etc/decant
# Not a configuration file: libvirt would run the `.rpmnew` or `.rpmsave` beside it too.
/etc/libvirt/hooks/qemu.d/decant
/etc/libvirt/hooks/qemu.d/decant-chains
/usr/lib/systemd/system/*
/usr/lib/sysusers.d/decant.conf
/usr/share/decant
/usr/share/doc/decant
/usr/share/man/man1/*
/usr/share/bash-completion/completions/decant
/usr/share/fish/vendor_completions.d/decant.fish
/usr/share/zsh/site-functions/_decant
