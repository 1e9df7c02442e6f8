# The audit's upgrade of rules could not start an earlier release

**Symptom.** `rules-upgrade` gave up at once from every release, with `"settings" is not a command`.

**Cause.** When the settings moved into the log, the step that makes checkpoints small began to use `gracetree settings`. The upgrade shared that step.

**Fix.** The upgrade edits the cluster file again. Its test is that run, which only `make audit` makes.
