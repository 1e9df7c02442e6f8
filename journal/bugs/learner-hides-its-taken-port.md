# A newcomer whose etcd port is taken blames the founder (open)

**Found by** a tester of changes of coordinators.

**Symptom.** While one coordinator grows to three, `coordinators list` says that both newcomers wait until the founder is ready. It names neither the port nor the newcomer that cannot have it.

**Cause.** `list_coordinators` puts the first coordinator that is not ready in place of each learner's own detail.

**Fix.** None has been made. A learner's own problem could come first.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
