# A large change of one rule number stalled every member

**Symptom.** One change that gave a rule a new match 99,000 times held all changes and frees for longer than 25 s, and again at each replay.

**Cause.** To find the only rule with a number, the judge passed every key of that number that the change had erased, and every stored rule that it had edited.

**Fix.** The judge keeps the rules that a change has made apart from the keys that it has touched, and asks the store for one number at most twice.

**Test.** The case `classifier/change-of-one-number-stalls-the-cluster`.
