# A rule that expires during a restore makes it drop the table's rollout

**Found by** the independent check of 0.8.0's promises, in the play `restores`.

**Symptom.** `restore` reports success, but a table that was in a rollout has only its stable side. A restore that was killed cannot be finished once a
restored rule has expired, because the second run says that the cluster already has data.

**Cause.** The restore took a table's revision for the number of steps that it had made. An expiry raises the revision too.

**Fix.** The rollout's own selectors say which steps have been made. A second run accepts a later revision if the backup's table has rules with deadlines, and still compares the rules.
It refuses a table whose rollout has been aborted since. Staging cannot be conditional on a revision, so the stable rules are compared after it.

**Test.** The case of this name, and `restore-overlooks-a-rival-among-expiries`.

**Cost.** A placed table's rules are not compared. So if it has deadlines, a second run does not notice that somebody edited it after it was restored, and keeps those edits.
