# shellcheck shell=bash
# Sourced. Gives two hosts whose domain `web` runs guest.c, and holds its move at a step.
. checks/findings/libvirt/lib/hosts.sh
gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none \
    -o "$W/shared/guest" checks/findings/events/guest.c 2>"$W/gcc.log" || fail "gcc"

# said WORD: how often the guest has printed it, on any host.
said() { cat "$W"/?/var/log/libvirt/qemu/web.console 2>/dev/null | grep -c "^$1"; }
has_said() { [ "$(said "$1")" -ge "${2:-1}" ]; }
# order HOST LETTER WORD: gives the guest an order, and waits until it says that word.
order() {
    v "$1" qemu-monitor-command web --hmp "o /b 0x3ff $(printf %d "'$2")" >/dev/null
    await 30 has_said "$3" || fail "the guest does not say $3"
}
is_in() { [[ $(state "$1" web) = $2* ]]; }
where() { echo "a: '$(state a web)', b: '$(state b web)', boots: $(said boot); $(tail -n 1 "$W/outcome")"; }

declare -A RELAY; export RELAY
# set_up DEVICES MORE: with $BY=proxy, the proxy orders the move. Each agent reaches libvirtd by a relay.
set_up() {
    local h
    for h in a b; do
        TABLE="socket = '$W/$h.sock'"$'\n'$([ "$BY" != proxy ] || echo "$PROXY") host $h
        touch "$W/$h.steps"
        python3 "$LIB/relay.py" "$W/$h.sock" "$W/$h/run/libvirt/libvirt-sock" steps "$W/$h.steps" & RELAY[$h]=$!; disown
    done
    FILL=48 boot a web "$(disk "${IMAGE:-/srv/vms/web.qcow2}")$1" "$2"
    [ "$BY" = proxy ] || { fleet a b; await 30 listed web || fail "web is not listed"; }
}
# Whether host a has sent 3 MB, which only a move does.
is_sending() { [ "$(awk '/eth0/ { print $10 }' "/proc/${INIT[a]}/net/dev")" -gt 3000000 ]; }
start_move() {
    if [ "$BY" = proxy ]; then by_proxy web --persistent --undefinesource >/dev/null; else migrate web b >/dev/null; fi &
    MOVE=$!
}
# hold_at_call HOST CALL: starts the move, and returns as that host's agent makes the call.
hold_at_call() {
    echo "$2: touch $W/held; while [ -e $W/held ]; do sleep 0.02; done" >"$W/$1.steps"
    start_move; await 90 test -e "$W/held" || fail "the move makes no call $2: $(cat "$W/outcome")"
}
# hold_at STEP: starts the move, and returns in that step. At 3 Mbit/s a precopy lasts two minutes.
hold_at() {
    case $1 in
    setup) hold_at_call b 303 ;;
    precopy) throttle a 3mbit; start_move; await 90 is_sending || fail "no precopy" ;;
    pause) hold_at_call a 34 ;;
    postcopy)
        hold_postcopy web; start_move; to_held_postcopy web
        await 30 eval "v b domjobinfo web | grep -q Unbounded" || fail "b holds no job" ;;
    after) start_move; wait "$MOVE"; runs b web || fail "the move: $(cat "$W/outcome")" ;;
    *) fail "no step $1" ;;
    esac
}
# Lets a move that is held at a call go on.
let_go() { rm -f "$W/held"; }
let_pages_go() { rm -f "$DECANT_HOLDS"/web.{Precopy,Postcopy}; throttle a 1gbit; }
finish_move() { let_go; let_pages_go; wait "$MOVE"; }
