# The FlowSpec example discarded traffic that a route accepts

**Found by** the author of the fix for [sampled routes](flowspec-discard-with-sample-left-out.md).

**Symptom.** A route that accepts by a flow label or by the "don't fragment" bit was left out, so a wider route discarded its traffic.

**Cause.** Every route that rules cannot express was left out, whatever its action.

**Fix.** Such a route, unless it discards, loses the components that no term says. If the table still refuses it, it loses the others one by one.
A tester of this fix found that a widened route with a prefix offset came before every discard. Routes now sort by offset first.

**Test.** `tests/cases/classifier/flowspec-discards-what-an-odd-route-accepts`, which failed before.

**Cost.** Packets that differ from the route only in those components pass too. Rules cannot tell them apart.
