# shellcheck shell=bash
# Sourced after hosts.sh: NBD servers on the hosts' network, and a guest that checks its first disk.
# For $TABLE: the operator's word that no clone ever has an export's name or address.
export UNIQUE="vouched_servers = ['unique:*']"
# exports ADDRESS NAME...: serves the files of those names in $W, which it makes if need be. Leaves the server's pid in SERVER.
exports() {
    local name options=()
    for name in "${@:2}"; do
        [ -e "$W/$name" ] || truncate -s 16M "$W/$name"
        options+=(--blockdev "file,node-name=$name,filename=$W/$name,locking=off" --export "nbd,id=$name,node-name=$name,writable=on")
    done
    qemu-storage-daemon --nbd-server "addr.type=inet,addr.host=$1,addr.port=10809" "${options[@]}" >>"$W/nbd.log" 2>&1 &
    export SERVER=$!; disown
    await 60 qemu-nbd -L -b "$1" || fail "no NBD server"
}
# nbd_disk TARGET EXPORT [SERVER] [CACHE]
nbd_disk() {
    local address=; [ "$1" != vda ] || address="<address type='pci' slot='16'/>"
    echo "<disk type='network'><driver type='raw' cache='${4:-none}'/><source protocol='nbd' name='$2'><host name='${3:-10.9.0.1}' port='10809'/></source>
        <target dev='$1' bus='virtio'/>$address</disk>"
}
# has_its_disk HOST NAME: the guest, which was booted with FILL="D 16", runs there and has read nothing wrong.
has_its_disk() {
    await 60 advances "$1" "$2" || bug "$2 does not run on $1"
    ! grep -m 3 DISK "$W/$1/var/log/libvirt/qemu/$2.console" || bug "$2 has lost its disk's data on $1"
}
