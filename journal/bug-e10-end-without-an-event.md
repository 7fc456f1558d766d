# E10. A move that ended while nobody led gave no event

**Showed.** `vm migrate --no-wait`, a kill of the controller, and a restart once the move had completed. The list had the move, but the events and `decant_migrations_ended_total` did not.

**Found by** the list of promises at 1d217ea, as an exception that the documents admitted; then shown by [the independent check](independent-check.md).

**Cause.** A new leader took every move that had already ended for old news, since agents list hundreds.

**Fix.** A move whose [order](bug-k34-forgotten-move.md) is still in the store has had no final outcome. The leader that stores one publishes it.
The proxy's moves have no order. A new leader publishes those that both hosts report as it catches up, and of which the store has no outcome.
A move that ends `in-doubt` has no stored outcome, so the leader that sees that end marks the order, as `has_ended`. A new leader publishes the end of any move whose order has no mark.

**Cost.** One more write for a move in doubt. A store that is put back gives a second event for each move that has ended since.

**Test.** `fleet/src/state/status_tests.rs`: `a_move_that_ends_while_nobody_leads_gives_one_event`, and `e10_…`.

**Left open then, and since fixed: see [events from outcomes](events-from-outcomes.md).** There is no event if no host reports that move; if it is the proxy's, and is `in-doubt` or has a silent host; or if a leader dies between storing an end and publishing it (`known_issue_e10_…`). One host could invent the proxy's move. Events are in one controller's memory, and the store's write and the event cannot be one step: either order can lose an event, or give two.

**Second reader.** Read it, and saw its test fail without the fix. Found nothing new.

**Second reader, of the proxy's moves.** Only read. The first release stored no outcomes, so the first leader after an upgrade from it gives an event for each ended move that both hosts still list.

**Second reader, of `has_ended`.** Saw its test fail without it. By reading, a release that does not know the field passes over it.
