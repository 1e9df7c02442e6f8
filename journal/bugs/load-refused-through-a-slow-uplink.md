# A load through a slow uplink was refused

**Found by** A trial of a lead, with `tc` on the loader's host.

**Symptom** At 600 kbit/s, with three coordinators, a file of 1.3 MB was refused after 35 s with "no member sends it the file". Other sizes and rates gave
"too few coordinators could flush the file" after 50 s.

**Cause** Two timeouts took slowness for silence. A member counted only whole chunks as progress, and left any source that took 24 s for one. The root
counted the coordinators' time to flush from when the hosts were ready, and the loader's host is ready at once.

**Fix** Part of a chunk counts, if it is more than has come before, and a source tells those that wait behind it. Slow sources are still left for
others, but after the fourth time a source is kept while bytes come. Coordinators tell the root that the file is still arriving, and its deadlines start when that ends.

**Test** `tests/cases/store/load-refused-through-a-slow-uplink`, which must outlast the 30 s, and `ProtocolLoad.IsNotAbortedWhileTheFileIsStillReachingACoordinator`.

**On the way** Members that tire of waiting all turn to the loader's host, so its uplink may carry the file several times. That is unchanged, as is
`load-crowds-out-heartbeats.md`.

**Cost** One byte in each report and four in a file stream's waiting frame, in wire format 4. A slow load keeps the turn for as long as it advances.
