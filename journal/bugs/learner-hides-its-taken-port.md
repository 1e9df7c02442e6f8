# A newcomer whose etcd port is taken blames the founder

**Found by** a tester of changes of coordinators.

**Symptom.** While one coordinator grows to three, `coordinators list` says that both newcomers wait until the founder is ready. It names neither the port nor the newcomer that cannot have it.

**Cause.** `list_coordinators` puts the first coordinator that is not ready in place of each learner's own detail.

**Fix.** A learner's own detail comes first, unless a coordinator is silent or a second newcomer is missing.

**Test.** The case of this name.

**Cost.** None.
