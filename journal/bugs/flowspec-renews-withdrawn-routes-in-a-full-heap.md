# The FlowSpec example kept a withdrawn route in force while loads lacked room

**Found by** a tester of clients and connectors, by reading.

**Symptom.** With a full heap, a route that was withdrawn went on discarding traffic without end.

**Cause.** After a refused load, the example renewed every rule of the last good one.

**Fix.** It deletes the rules whose routes are gone, and renews the others.

**Test.** `tests/cases/classifier/flowspec-renews-withdrawn-routes-in-a-full-heap`, which failed before.
A first form of the fix took a route that lacked room for a readable one. A tester showed that with `flowspec-flood-leaves-an-unreadable-route-for-good`.

**Cost.** None.
