# An agent accepted a folder that other users could use

**Found by** a tester of the operator's tools.

**Symptom.** With a folder that existed before the first start, a second user read the log, moved it away and made the host
leave.

**Cause.** Only the others' permissions were removed, and nothing checked the owner.

**Fix.** `make_private_directory` refuses a folder, or a symbolic link, of another user's, and removes the group's and the
others' permissions. The agent, `up` and a self-issued certificates' folder all use it.

**Test.** `tests/cases/operator/existing-member-folder-is-not-private` and `Issuing.ASelfIssuedFolderIsMadePrivate`.

**On the way.** `state_directory` itself is left as it is, since it may be shared. The manual says that no other user may
write to it.

**Cost.** Root can no longer run an agent in another user's folder.
