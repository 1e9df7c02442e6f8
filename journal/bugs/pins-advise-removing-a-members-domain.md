# A program that asks for pins is told to remove a member's domain

**Found by** a tester of pins.

**Symptom.** Opening a cluster member's domain with `allow_pins` fails with "remove it, and create it again". Removing that domain harms the host, and a new one would give no pins either.

**Cause.** `Segment` gives one message for every domain that has no pins.

**Fix.** The message says that a member's domain cannot have pins.

**Test.** The case of this name.

**Cost.** None.
