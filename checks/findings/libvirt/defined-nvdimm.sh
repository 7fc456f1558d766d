#!/bin/bash
# Only a domain's definition has an NVDIMM, in a file of its host's. A move would leave that data behind.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/pmem0; truncate -s 16M "$W/a$file"; boot a web
define a web "<memory model='nvdimm' access='shared'><source><path>$file</path></source><target><size unit='MiB'>16</size><node>0</node></target></memory>" \
    "<maxMemory slots='2' unit='GiB'>4</maxMemory><cpu><numa><cell id='0' cpus='0' memory='128' unit='MiB'/></numa></cpu>"
fleet a b; migrate web b
! runs b web || bug "it has moved, and its NVDIMM has stayed on a"
grep -q 'as memory' "$W/outcome" || bug "nothing says why it cannot move"
fine "it has stayed with its NVDIMM"
