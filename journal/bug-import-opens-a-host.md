# TO2, R7-OP12. An import opened each host before it cordoned or labelled it

**Showed.** A waiting drain sent a VM to a cordoned host, or into another pool. With `--merge`, a label, rack or address that the file lacked stayed.

**Found by** an outside test of the operator's tools.

**Cause.** The import made three calls for each host, and none of them removed a value.

**Fix.** The call that adds a host takes its labels and its cordon too, and the import gives every value. It checks the answer, since a controller of 0.4.0 ignores those two.

**Test.** `fleet/import-opens-a-host.sh`.
