# A load's file can crowd its own host's heartbeats out of a very slow uplink (open)

**Found by** The test of `load-refused-through-a-slow-uplink.md`.

**Symptom** At 80 kbit/s with a short queue, and now and then at 300, a load is refused with "the loader fell silent", and the host may be named silent. Nothing is changed.

**Cause** Files have connections of their own, and nothing paces them. They fill the link's queue, and the lost heartbeats are sent again too late.

**Fix** None has been tried. A fixed cap on a stream would slow every load on a good link. The source could slow its streams while its reports go unanswered, but by then the heartbeats are lost, so it needs a measure of queueing delay that links lack. Meanwhile, give small packets a queue of their own, or load through another host.

**Test** `tests/cases/store/load-crowds-out-heartbeats`, which is expected to fail, and races.

**Cost** None.
