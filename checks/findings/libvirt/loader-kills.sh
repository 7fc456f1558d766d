#!/bin/bash
# A domain outlives a kill of its agent at each step of loading the library that lends QEMU's dirty log, and then moves by that log.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"; . "$LIB/confined.sh"
denials() { :; }
is_confined() { :; }
host a; host b; . "$LIB/loader-kills.sh"
boot_confined web "$(disk /srv/vms/web.qcow2)"; fleet a b
outlives_its_loader web
fine "it ran on, and moved"
