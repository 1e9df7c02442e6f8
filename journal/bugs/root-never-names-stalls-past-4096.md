# One host's stalls crowded out those of the hosts below it

**Found by** A tester of stall reports.

**Symptom** With 4,096 readers of a relay stalled, the root never named a stalled reader below it.

**Cause** A relay sent the first 4,096 findings, its own first, every time.

**Fix** Hosts get equal shares of the places, and each host's findings are drawn anew for every message. The message
says that it is partial, so the root does not report one twice.

**Test** `tests/cases/members/root-never-names-stalls-past-4096`, and
`ProtocolFindings.EveryHostGetsItsShareOfThePlacesAndEveryFindingItsTurn`.

**On the way** A fixed rotation can fall in step with that of the relay above, and miss the same findings for ever.

**Cost** A field on the wire.
