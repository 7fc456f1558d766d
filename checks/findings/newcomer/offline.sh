#!/bin/bash
# usage: offline.sh n1|n4|n5|n7|n9|several|bad-flag|kept-file|follower|no-authority|kept-address|steps|jobs|controllers
# `enroll` and the documents' commands, with no containers. Host a is this machine, in a mount namespace of its own, and ssh, systemd
# and apt are stand-ins. The scripts beside this one use real machines.
. "$(dirname "$0")/../host/lib.sh"
mkdir -p "$W/bin" "$W/home" "$W/etc/decant" "$W/work"; export HOME=$W/home PATH=$W/bin:$PATH
cp -r packaging docs "$W"; cp "$NEW" "$W/bin/real-decant"; cd "$HOME"; touch decant_1.deb
mount -t overlay -o "lowerdir=/etc,upperdir=$W/etc,workdir=$W/work" etc /etc && mount -t tmpfs share /usr/share && mount -t tmpfs lib /var/lib ||
    setup_failed "cannot mount"
ram=/var/lib/libvirt/qemu/ram config=/etc/decant/agent.toml
mkdir -p $ram /usr/share/decant; cp "$W"/packaging/*.toml /usr/share/decant
rm -rf /etc/decant/*; touch /etc/decant/controller.toml; echo "192.0.2.10 a $HOSTNAME" >"$W/hosts"; mount --bind "$W/hosts" /etc/hosts
stand_in() { printf '#!/bin/bash\n%s\n' "$2" >"$W/bin/$1"; chmod +x "$W/bin/$1"; }
stand_in ssh '[ "$1" != -n ] || shift; shift; cd; SESSION=$$ bash -c "$*" <&0 & trap "exit 255" TERM; wait $!'
stand_in scp 'to=${!#}; to=${to#*:}; [ "$1" != -qr ] || shift; [[ $to = /tmp* ]] || cp -r "$1" "${to:-$HOME/copy}"'
stand_in apt-get 'echo "$*" >>~/apt'
stand_in decant '[ "$1" = host ] || exec real-decant "$@"'
stand_in systemd-run 'echo "$*" >>~/later'
# A reboot ends the session before its exit code is sent.
stand_in systemctl "echo \"\$*\" >>~/systemctl
case \$* in *reboot) kill \$SESSION; sleep 1;; *ram.mount*) mountpoint -q $ram || mount -t tmpfs ram $ram;; esac"
enroll() { "$W/packaging/enroll" --package decant_1.deb --storage /srv/vms --inject "$@" a; }
# The commands in a document's first block after a heading.
block() { sed -n "/^$2/,/^\`\`\`\$/p" "$W/docs/$1" | sed -n '/^```sh$/,/^```$/{/^```/!p}'; }
libvirt_has() { python3 -c 'import sys, tomllib; sys.exit(sys.argv[2] not in tomllib.load(open(sys.argv[1], "rb"))["vmm"]["libvirt"])' $config "$1"; }

case $1 in
n1)
    cp /usr/share/decant/agent.toml $config
    enroll || setup_failed "enroll failed"
    libvirt_has inject && grep -q '^\[vmm.qemu\]' $config && grep -q 'restart decant-agent' ~/systemctl || bug "the agent does not see libvirt" ;;
n4)
    block install.md '\*\*1\. ' | bash -e && [ "$(wc -l <~/apt)" = 3 ] || setup_failed "step 1 failed"
    ! grep -v '^install -y \./decant_1.deb$' ~/apt || bug "a package is installed from outside root's home" ;;
n5)
    echo "127.0.1.1 a $HOSTNAME" >"$W/hosts"
    ! enroll 2>said || bug "a host was enrolled by a loopback address"
    grep loopback said || setup_failed "$(cat said)" ;;
n7)
    block runbook.md '## The whole fleet' | sed -n '/^#!/,/^END/{/^END/!p}' >hook
    DECANT_HOST=a sh hook; status=$?
    grep -qs reboot ~/later ~/systemctl || setup_failed "the hook did not reboot"
    [ $status = 0 ] || bug "the hook ended with $status on a host that it patched" ;;
n9)
    mkdir -p /etc/decant/host $ram/1-web; echo mine >/etc/decant/host/key.pem; echo pages >$ram/1-web/pc.ram
    enroll || setup_failed "enroll failed"
    grep -q mine /etc/decant/host/key.pem || found+=" key"
    echo pages >$ram/arrived
    enroll --trust-peers && libvirt_has trust_peers || found+=" flags"
    enroll --trust-peers && sed -i 's/^trust_peers.*/trust_peers = false/' /etc/decant/agent.toml && ! enroll --trust-peers || found+=" conflict"
    ! enroll --storage /srv/vm || found+=" storage"
    [ -e $ram/arrived ] && umount $ram && [ ! -e $ram/1-web/pc.ram ] || found+=" hidden"
    [ -z "$found" ] || bug "$found" ;;
several)
    stand_in ssh '[ "$1" != -n ] || shift; [ "$1" != down ] || exit 255; shift; cd; bash -c "$*"'
    stand_in decant '[ "$1" = host ] || exec real-decant "$@"; [ "$2" != add ] || echo "$*" >>~/added'
    ! enroll --storage '/srv/my "vms"' --local-storage /var/lib/libvirt/images --rack r1 down 2>said && grep -q 'not set up.*: down\.' said || bug "the bad host is not named"
    [ "$(cat ~/added)" = 'host add a a:7401 --rack r1' ] || bug "the good host was not added, or the bad one was"
    python3 -c 'import sys, tomllib; t = tomllib.load(open(sys.argv[1], "rb"))["vmm"]["libvirt"]
sys.exit((t["directories"], t["local_directories"]) != (["/srv/vms", "/srv/my \"vms\""], ["/var/lib/libvirt/images"]))' $config || bug "a directory is dropped"
    enroll --storage '/srv/my "vms"' || bug "the same flags are refused the second time" ;;
bad-flag)
    enroll && cp $config before && : >~/systemctl || setup_failed "enroll failed"
    ! enroll --fallback-uri yes 2>said && grep -q 'is now --trust-peers' said || bug "a flag that is gone is taken"
    ! enroll --local-storage /srv/vms/mine 2>said && grep -q 'must not overlap' said || bug "directories that the agent refuses are taken"
    cmp before $config && ! grep restart ~/systemctl || bug "a working agent was disturbed"
    enroll --trust-peers || bug "the mended flag is refused" ;;
kept-file)
    enroll && chmod 600 $config && enroll --trust-peers || setup_failed "enroll failed"
    [ "$(stat -c %a $config)" = 600 ] || bug "the file's mode has changed"
    sed -i 's/^inject = true/& # for the engine/' $config
    enroll || bug "a setting with a comment is refused"
    sed -i 's/^inject = .*/inject = false # true is for the engine/' $config
    ! enroll || bug "a comment is taken for the setting" ;;
steps)
    has_steps() { python3 -c 'import sys, tomllib; sys.exit("confirm" not in tomllib.load(open(sys.argv[1], "rb")).get("steps", {}))' $config; }
    enroll && has_steps || bug "a new host cannot patch itself"
    rm $config; enroll --no-steps && enroll && ! has_steps || bug "a host was given steps unasked"
    enroll --steps && enroll --steps --trust-peers && has_steps && libvirt_has trust_peers || bug "a host that is set up gets no steps" ;;
follower)
    stand_in decant '[ "$1" = host ] || exec real-decant "$@"; echo "$DECANT_CONTROLLER" >~/asked'
    DECANT_CONTROLLER=127.0.0.1:7400,127.0.0.2:7400 enroll || setup_failed "enroll failed"
    [ "$(cat ~/asked)" = 127.0.0.1:7400,127.0.0.2:7400 ] || bug "only this machine's controller is asked" ;;
kept-address)
    printf 'NAME STATE VMS USED CAPACITY RACK ADDRESS\nab ready 0 0 B 1 GiB - 192.0.2.9:7401\na ready 0 0 B 1 GiB r:1 192.0.2.10:7501\n' >known
    stand_in decant '[ "$1" = host ] || exec real-decant "$@"; [ "$2" = add ] && echo "$*" >>~/added || cat ~/known'
    enroll || setup_failed "enroll failed"
    [ "$(cat ~/added)" = 'host add a 192.0.2.10:7501' ] || bug "its address was replaced" ;;
jobs)
    # Each host waits until as many have begun as may, and then fails.
    stand_in ssh 'mkdir ~/running/$1; ls ~/running | wc -l >>~/counts; echo $1 >>~/begun
until [ $(wc -l <~/begun) -ge 3 ]; do sleep 0.1; done; rmdir ~/running/$1; echo "$1 is down" >&2; exit 255'
    mkdir running
    ! enroll --jobs 0 2>said && grep -q Usage said || bug "no jobs are taken"
    ! enroll --jobs 3 b c d e b 2>said && grep -q 'not set up.*: b c d e a\.' said || bug "the bad hosts are not named, each once"
    [ "$(sort -n counts | tail -n 1)" = 3 ] || bug "not three at a time: $(xargs <counts)"
    [ "$(grep -c '^\(.\): \1 is down$' said)" = 5 ] || bug "a line does not name its host" ;;
controllers)
    printf '192.0.2.%s\n' '1 c1' '2 c2' '3 c3' >>"$W/hosts"
    refuses() { ! "$W/packaging/enroll" --package decant_1.deb --controllers "$1" 2>said && grep -q "$2" said || bug "$1: $(cat said)"; }
    for list in '' c1,c2 c1,c2,c2 c1,c2,c3,a; do refuses "$list" 'three or five'; done
    refuses 'c1,c2,c3;' 'has no address'
    cp /usr/share/decant/controller.toml /etc/decant/
    refuses c1,c2,c3 'decant store export'
    printf '[etcd]\n' >/etc/decant/controller.toml
    refuses c1,c2,c3 'names an etcd already'
    [ ! -e ~/apt ] && [ ! -e ~/systemctl ] && [ ! -e ~/certs ] && [ ! -e ~/etcd-certs ] || bug "a refusal has changed something" ;;
no-authority)
    mkdir /etc/decant/controller; touch /etc/decant/controller/ca.pem
    ! enroll && [ ! -e ~/certs ] && [ ! -e /etc/decant/host ] || bug "a second authority was made" ;;
*) setup_failed "name a case" ;;
esac
fixed "$1"
