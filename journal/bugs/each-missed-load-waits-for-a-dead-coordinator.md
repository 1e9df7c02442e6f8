# A returning host waited a second for each missed load, while a coordinator was silent

**Found by** a tester of fixes.

**Symptom.** With one coordinator paused, a host that had missed 12 loads of one rule held up frees for 12.5 s after its return.

**Cause.** A host asks the coordinators for a source in a fixed order, and each fetch began afresh. So each waited for the silent one's timeout.

**Fix.** A coordinator that has kept a host waiting and given no answer is asked last, for 30 s or until it answers. The host now takes 1.3 s.

**Test.** The case of this name.

**Cost.** For up to 30 s after a coordinator is back, the other two may serve its share of the hosts.
