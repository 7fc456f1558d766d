#!/bin/bash
# QEMU's stream goes round the agents, and its pause takes over 30 s, which the move's downtime limit allows.
# shellcheck disable=SC2034
COMMON=$'fallback_migrate_uri = "tcp://{address}"\nfallback_plaintext = true'
# shellcheck source=/dev/null
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; FILL=96 boot a web "" "$BY_LIBVIRT"; fleet a b; throttle a 15mbit
await 60 listed web || fail "not listed"
said=$(decant vm migrate web --to b --max-downtime 60s 2>&1)
[[ $said != *"sent nothing"* ]] || bug "a stream that was sending is said to have sent nothing"
await 120 advances b web || fail "it has not moved: $said"
fine "the guest has moved"
