# DR1. A later move removed the only copy of a lost guest's keys

**Found by** an outside review of the design.

**Showed.** A guest was lost, and started on its source with blank keys ([DR4](bug-dr4-lost-guest-gets-blank-keys.md)). The next drain removed its renamed variables and TPM state.

**Cause.** A new move made the last one's files spares, and removed all spares once it had completed. Nothing asked whether the last move had delivered them.

**Fix.** Only the files of a move that completed are ever removed. A lost move's are dropped from the ledger, and left to an operator. So are 0.4.0's spares, which may be either.

**Cost.** Those files stay until someone removes them. `decant doctor` lists them.

**Test.** `a_later_move_leaves_a_lost_guests_keys` and `a_spare_of_0_4_0_is_never_removed`, in `ledger/entry.rs`.
