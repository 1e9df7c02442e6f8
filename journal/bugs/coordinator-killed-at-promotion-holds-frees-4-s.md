# A coordinator that was killed at its promotion held frees for 4 s

**Cause.** After a restart of all three, the lone member learned who votes only from a probe with a quorum. If the learner that it had just promoted was
killed, no such probe came, so it did not see that its quorum needed a member that had stopped, and waited 3 s.

**Fix.** A learner counts as a voter from when its promotion may have taken effect. The only result of a wrong guess is a stop, which is always safe.

**Test.** `EtcdDecisions.ALoneMemberStopsAtOnceIfTheLearnerThatItPromotedHasRestarted`.
