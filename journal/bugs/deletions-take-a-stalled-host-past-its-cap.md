# Deletions took a host's retired bytes to several times the cap

**Found by** a tester of the classifier.

**Symptom.** Behind a stalled reader, 50,000 rules with comments were deleted. The host had 17.6 MB retired, with a cap of 4 MiB.

**Cause.** A change declared its new blocks, so a deletion declared 64 bytes whatever it retired.

**Fix.** A deletion counts for the largest block that its writer knows of, as a replacement does. One change counts for no more than the cap, so that it
is never too large.

**Still open.** An expiry counts 64 bytes a rule (`expiries-take-a-stalled-host-past-its-cap` is expected to fail). The heap holds the excess, since the room had counted those rules.

**Test.** `tests/cases/classifier/deletions-take-a-stalled-host-past-its-cap`.

**Cost.** While frees are held, deletions of large rules are refused sooner.
