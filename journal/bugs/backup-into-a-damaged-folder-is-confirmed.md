# `backup create` confirmed a backup that could not be restored

**Found by** Trying the feature as a user would, before any release had it.

**Symptom** A second backup into the same folder adds to it. If an earlier file had been damaged or deleted, the command still succeeded, but `verify` and `restore` refuse the whole folder.

**Fix** The command first reads every file that the index names, as `verify` does, and refuses a damaged folder. A follower that is started again therefore begins later, by the time that this reading takes.

**Test** The case `backup-into-a-damaged-folder-is-confirmed` failed before the fix.
