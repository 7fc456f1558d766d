# shellcheck shell=bash
# Sourced after hosts.sh. A guest with UEFI variables and an emulated TPM, each in libvirt's own directory.
export QEMU_CONF="swtpm_user = 'libvirt-qemu'"$'\n'"swtpm_group = 'libvirt-qemu'"
VARIABLES=/var/lib/libvirt/qemu/nvram/web_VARS.fd
# boot_with_keys DISK
boot_with_keys() {
    local h; truncate -s 256K "$W/shared/vars.fd"
    for h in "${!INIT[@]}"; do
        mkdir -m 777 "$W/$h/var/ca"; printf -- '--platform-%s x\n' manufacturer version model >"$W/$h/etc/ca.options"
        printf 'create_certs_tool%s\n' ' = /usr/bin/swtpm_localca' '_config = /etc/ca.conf' '_options = /etc/ca.options' >"$W/$h/etc/swtpm_setup.conf"
        printf '%s = /var/ca/%s\n' statedir '' signingkey key issuercert cert certserial serial >"$W/$h/etc/ca.conf"
    done
    echo its-keys >"$W/a$VARIABLES"; truncate -s 256K "$W/a$VARIABLES"
    OS="<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/srv/vms/vars.fd'>$VARIABLES</nvram>" \
        boot a web "$(disk "$1")<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>"
    cp "$W"/a/var/lib/libvirt/swtpm/*/tpm2/tpm2-00.permall "$W/first.permall" || fail "no TPM"
}
# has_keys HOST: whether the guest's own variables and its TPM's secret seeds are in place. Those are the state's most varied run of bytes.
has_keys() {
    grep -q its-keys "$W/$1$VARIABLES" && python3 -c '
import sys
first, now = (open(path, "rb").read() for path in sys.argv[1:])
sys.exit(max(first.split(b"\0"), key=lambda run: len(set(run))) not in now)' "$W/first.permall" "$W/$1"/var/lib/libvirt/swtpm/*/tpm2/tpm2-00.permall
}
