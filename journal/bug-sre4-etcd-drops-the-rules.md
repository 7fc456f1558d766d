# SRE4. Going over to etcd dropped every rule

**Showed.** decant asked only for `host confirm`. The next drain moved a pinned VM, and put two databases of one group on one host.

**Cause.** etcd starts empty, nothing could fill it, and no message named the rules.

**Fix.** `decant store export` and `import`. The export also reads the old file, for a site that has already gone over. `host list`, the doctor and `host confirm` name what may be gone, and both commands.

**Weighed.** Copying the records themselves would keep the report, but the terms and revisions by which agents judge a store would have to be carried too. The import uses the ordinary API, and so its checks and its audit trail.

**Test.** `checks/findings/fleet/rules-go-to-etcd.sh`.
