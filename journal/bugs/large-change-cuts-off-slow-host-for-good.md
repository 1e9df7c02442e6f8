# One large batch cut a host on a slow link off for good

**Found by** A tester of the cluster's history.

**Symptom** Behind a link of 2 Mbit/s a host never got past one batch, no change came into force, and nobody was named.

**Cause** Only a whole frame was a sign of life. The host gave its parent up after 550 ms, attached again, and was sent
the same batch from its first byte.

**Fix** The transport tells the state machines when part of a frame has come, and both ends of a link count that as
heard.

**Test** `tests/cases/members/large-change-cuts-off-slow-host-for-good`.

**On the way** A host whose own large record takes longer than two probes still sends it again, which wastes a slow
uplink. That was not changed, and the case covers only the way down.

**Cost** One more call for each read that ends inside a frame. Not measured.
