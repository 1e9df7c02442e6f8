# A load through a very slow uplink is refused (open)

**Found by** A trial of a lead, with `tc` on the loader's host.

**Symptom** At 600 kbit/s, with three coordinators, a file of 1.3 MB was refused after 35 s with "no member sends it the file". At 1.5 Mbit/s one of 2.6 MB took 32 to 39 s.

**Cause** Only a whole chunk counts as progress. A source that takes too long for one is left, its part is dropped, and the waiting coordinators all turn to the same uplink.

**Fix** None has been tried. Part of a chunk should count, also for members that wait behind the one that gets it.

**Test** None. The refusal takes over 30 s.

**Cost** None.
