# A load's file can crowd its own host's heartbeats out of a very slow uplink (open)

**Found by** The test of `load-refused-through-a-slow-uplink.md`.

**Symptom** At 80 kbit/s with a queue of 5 kB, a load is refused with "the loader fell silent", and the host may be named silent. Nothing is changed.

**Cause** Files have connections of their own. They fill the link's queue, and the lost heartbeats are sent again too late.

**Fix** [Pacing files](../paced-files.md) ended the silences at 300 kbit/s, but not at 80 or 40. The likely reason is that three coordinators' handshakes and first windows alone overflow such a queue. Give small packets a queue of their own, or load through another host.

**Test** `tests/cases/store/load-crowds-out-heartbeats`, which is expected to fail, and races.

**Cost** None.

**Tried since** Parts of the file that reach a coordinator now count as the loader's sign of life, and a handshake that advances is not dropped. At 40 kbit/s the case still fails:
the file's connection times out, and the load is refused all the same.
