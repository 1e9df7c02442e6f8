# One change of 4,094 like rules stopped every host for 17 s

**Found by** a tester of the classifier.

**Symptom.** A rule for each VLAN, all with one number and the same lists of ports, got another action in one change. The change got `unknown`, other
writers timed out, and hosts reported `replica-stuck`.

**Cause.** No cut of the trees separates such rules, so their entries lie in long runs of leaves, and each edit unpacked a whole run. Nothing bounded that work.
Random policies then showed a second square: after most rules of a number were deleted, the prefetch for each insertion searched all that number's empty groups.

**Fix.** A forest counts its edits' steps. Past 512 a rule and a fixed reserve it takes no more edits, and lookups use the index until it is planned again. A new plan
begins at half of the reserve. Lanes are compared by position before they are unpacked. The prefetch reads only a number's first group.

**Test.** `tests/cases/classifier/change-of-like-rules-with-one-number-stalls-hosts`, `OddPolicies.*` and `DrainedNumber.*`.

**Cost.** After such a change, lookups are slower until the next plan is ready.
