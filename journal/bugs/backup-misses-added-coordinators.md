# Backups and the history fail once every coordinator of the cluster file has been replaced

**Found by** the author of the commands that add and remove coordinators.

**Symptom.** A host goes on working with its first cluster file, but `backup create`, `rules history` and `rules revert` fail there.

**Cause.** Those commands dialled only the coordinators of the file.

**Fix.** They dial the list that the member has stored. `backup create --follow` reads it again each time that it changes its source.

**Test.** The case of this name.

**Cost.** None.
