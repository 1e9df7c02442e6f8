# A test of a killed upgrade read random bytes as old records

**Found by** CI, once, under UndefinedBehaviorSanitizer.

**Symptom.** `ReleasedSegment.AdmitsNoReaderIfItWasAMembers` for version 1 loaded 204 as a `bool`. Six loops of 50 runs each met it.

**Cause.** The test imitates a killed upgrade by putting the old header back after an opening. That opening lays flecks over the old actors. A real upgrade lays none before it has written the version.

**Fix.** The test puts the old actors back too. The product is unchanged.

**Test.** The same test, repeated.

**Cost.** None.
