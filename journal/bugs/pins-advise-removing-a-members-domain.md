# A program that asks for pins is told to remove a member's domain (open)

**Found by** a tester of pins.

**Symptom.** Opening a cluster member's domain with `allow_pins` fails with "remove it, and create it again". Removing that domain harms the host, and a new one would give no pins either.

**Cause.** `Segment` gives one message for every domain that has no pins.

**Fix.** None has been made. For a member's domain, the message could say that a cluster gives no pins.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
