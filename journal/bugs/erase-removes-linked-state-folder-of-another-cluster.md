# `down --erase` removed a link to a `state_directory` that another cluster used

**Found by** a tester of the operator's tools. 0.4.0 has it too.

**Symptom.** `state` was a symbolic link to a disk with two clusters' folders. After one was erased, the other started empty in a new `state/`.

**Cause.** The erasure counted on a folder that is not empty to stay. `std::filesystem::remove` unlinks a link whatever is behind it.

**Fix.** The state's, the members' and the certificates' folders are removed with `rmdir`.

**Test.** `tests/cases/operator/erase-removes-linked-state-folder-of-another-cluster`.

**Cost.** Such a link stays after an erasure, even to an empty folder.
