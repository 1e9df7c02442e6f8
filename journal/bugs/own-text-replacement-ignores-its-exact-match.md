# In a table of your own, a replacement as text is ambiguous though it names a match (open)

**Found by** a tester of the classifier and its clients.

**Symptom.** If two rules share a number, `replace NUMBER RULE` is refused, though RULE is one of their matches. A cluster takes it.

**Cause.** Text always means a new match for the number's only rule.

**Fix.** None has been made. Preferring the whole key in `find_target` would be wrong, since `Writer::commit` uses the same target to move a rule, and could then replace its neighbour. Text needs a target of its own.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
