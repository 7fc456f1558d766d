#!/bin/bash
# A domain's NVDIMM is a file of its host's. b has another domain's at the same path, which a drain must not overwrite.
# With `control`, that one has another path.
export TRUST=1
. "$(dirname "$0")/lib/hosts.sh"
host a; host b; file=/var/lib/libvirt/images/pmem0; theirs=$file; [ "$1" != control ] || theirs=$file.db
nvdimm() { echo "<memory model='nvdimm' access='shared'><source><path>$1</path></source><target><size unit='MiB'>16</size><node>0</node></target></memory>"; }
more="<maxMemory slots='2' unit='GiB'>4</maxMemory><cpu><numa><cell id='0' cpus='0' memory='128' unit='MiB'/></numa></cpu>"
for it in "a $file web" "b $file -" "b $theirs db"; do set -- $it; truncate -s 16M "$W/$1$2"; chmod 666 "$W/$1$2"; echo "data of $3" | dd of="$W/$1$2" conv=notrunc status=none; done
boot a web "$(nvdimm $file)" "$more"; boot b db "$(nvdimm $theirs)" "$more"
fleet a b; await 60 listed web || fail "not listed"
decant host drain a --dry-run; timeout 120 decant host drain a 2>&1 | tail -n 2
data=$(head -n 1 "$W/b$theirs")
[ "$data" = "data of db" ] || bug "db, which is $(state b db) on b, now has in its NVDIMM: $data"
fine "db has its data"
