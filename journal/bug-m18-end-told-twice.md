# M18. A move's end gave two events

**Showed.** A move stayed, since its destination was cut off. The controller restarted, heard first from that host, which still had the move under way, and published the end again.

**Found by** the independent check, by a count of events in the profile `storm`.

**Cause.** Any move whose first view was under way counted as news, though its outcome was in the store.

**Fix.** A move whose outcome an earlier controller stored is never news.

**Cost.** None. [E10](bug-e10-end-without-an-event.md) has what is left. A move that ended `in-doubt`, and gets its final outcome under a later leader, gives an event for each, as before.

**Test.** `m18_an_end_is_not_told_again_…`; `outsider/end-told-twice.py`.

**A tester** of the fix reran the script, which gave one event, and tried nothing more.
