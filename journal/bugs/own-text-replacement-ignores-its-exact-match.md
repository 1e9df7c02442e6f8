# In a table of your own, a replacement as text is ambiguous though it names a match

**Found by** a tester of the classifier and its clients.

**Symptom.** If two rules share a number, `replace NUMBER RULE` is refused, though RULE is one of their matches. A cluster takes it.

**Cause.** Text always means a new match for the number's only rule.

**Fix.** Text has a target of its own, `Target::kKeyOrNumber`. Preferring the whole key for `kNumberWithNewMatch` would be wrong, since `Writer::commit` uses that target to move a rule, and could then replace its neighbour.

**Test.** The case of this name.

**Cost.** None.
