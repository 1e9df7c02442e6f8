# `down --erase` left the data behind a dangling link, and said that it was erased

**Found by** a reader of the code.

**Symptom.** `state` was a link to a disk that was not mounted. `down --erase` removed the cluster file, so no later erasure could find the data.

**Cause.** A folder that could not be reached was taken for one that did not exist.

**Fix.** The erasure is refused, before anything is stopped, if the way to any member's folder has a link to nothing.

**Test.** `tests/cases/operator/erase-leaves-data-behind-dangling-link`.

**Cost.** None.
