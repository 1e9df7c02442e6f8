# A copy of a linked cluster file's folder held the authority's key

**Found by** a tester of [the fix for second authorities](replaced-link-makes-second-authority.md), which caused it. No release has it.

**Symptom.** A folder held only a link to the cluster file. After one `up` through it, `cp -rL` of that folder also copied the file's own folder, with `ca.key`,
under a hidden name. With a relative `state_directory` it failed on a cycle.

**Cause.** A signpost was a symbolic link to the whole folder.

**Fix.** It is a plain file that holds the way there.

**Test.** `tests/cases/operator/copy-of-links-folder-carries-ca-key`.

**On the way.** A file does not appear whole as a link does, and agents start at once. So each writes a draft of its own and renames it.

**Cost.** A few flushes when a signpost is first written. A kill may leave a draft, which nothing reads and `down --erase` removes.
