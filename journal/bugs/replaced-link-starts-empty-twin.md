# After `sed -i` on a linked cluster file, `up` started an empty twin

**Found by** a tester of the operator's tools, in the fix of `up-through-link-starts-empty-twin.md`. It was never released.

**Symptom.** A cluster with a relative `state_directory` first started through a link. Once the link was replaced by a plain file, or
given another target, `up` served an empty table under the same id.

**Cause.** New data went beside the link's target, and only the link led there.

**Fix.** New data goes beside the link, as in 0.4.0. That alone would give the twin to the file's own name. So an agent leaves a signpost,
`.gracetree-*`, in each other folder on the way to the file. It is followed if none of those folders has data of the cluster, and
`down --erase` removes it.

**Test.** `tests/cases/operator/replaced-link-starts-empty-twin`, for both first names and each later change.

**On the way.** Refusing a link with no data would have stopped a member of 0.4.0 that gets an empty disk. A tester showed that `down --erase` in a
copy of the folder followed the copied signpost to the original's data, so its name now holds a hash of its folder's path.

**Cost.** One hidden link. None is left in a read-only folder, or by an agent that a program embeds; the other name then behaves as in 0.4.0.
