# Two paused writers could hide a rule from the index by number

**Found by** a reader of the code. It has been shown only on the index itself, with single steps.

**Symptom.** A rule of a table of your own would match packets, but not be found by its number or key.

**Cause.** An entry is a slot's position and then a tag. A remover chose entries by tag, and then compared the position. If it was paused between the two, it
could clear an entry that another paused writer had just begun for the same slot. That writer's tag then landed on the next rule to take the entry.

**Fix.** The remover reads the tag again after the position, and so leaves a half-made entry alone.

**Test.** The case `classifier/late-tag-hides-a-rule-from-its-number`.

**Cost.** One more load from the same cache line for each removal.
