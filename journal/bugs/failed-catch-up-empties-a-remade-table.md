# A host that went to a checkpoint showed new tables empty

**Found by** a tester of the protocol.

**Symptom.** Under `reclaim = "host"`, a table was deleted, created and loaded again while a host was away. On that host's return its readers found
the table empty, for as long as the earlier tables took to build, or for good if one of them did not fit. The host reported nothing for 30 s.

**Cause.** `TableSet::restore` deleted and created tables before it built any. The deletion's frees then lay behind a gate that only the applier opens,
and the applier waited for them, since it looked only at the gate of the table in hand.

**Fix.** A table that the member lacks is built in a slot that no name or list shows. It takes the name once it is whole, and its namesake goes after that.
A table that does not fit no longer keeps later ones from switching, since they may have shrunk. The applier waits for no free that lies behind any table's gate.

**Test.** `tests/cases/classifier/failed-catch-up-empties-a-remade-table`, and `CatchingUp.*` and `CatchingUpInASmallHeap.*`.

**Cost.** A table that was made anew is built beside its namesake, [if both fit](remade-large-table-bars-catch-up.md). The host then keeps one more slot, of under 1 MiB, which the room does not count.
