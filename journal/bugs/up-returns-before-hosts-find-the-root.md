# `up` succeeded while a host refused writers

**Found by** reading the code after `Rivals.AClientThatOutlastsItsHostsDomainLearnsOfLargerBlocks` had failed once.

**Symptom.** A change just after a successful `up` was refused for want of a root. That test had not printed its reason, and passed over 500 further runs with crowded cores, pauses and a frozen disk. So it is not certain that this was its cause.

**Cause.** `up` looked at each member once, in order, and took a joined host as ready even if it had no root.

**Fix.** All members must be ready in a row, and a joined host must have a root.

**Test.** The case `up-returns-before-hosts-find-the-root`.

**Cost.** `up` asks each member once more.
