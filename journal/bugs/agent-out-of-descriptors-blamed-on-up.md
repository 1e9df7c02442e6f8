# An agent that was out of descriptors was taken for one that did not run

**Cause.** It could not accept the command's connection, and the command advised `gracetree up` whenever no host answered.

**Fix.** That advice is given only if no host's agent listens. Any call that gets no answer compares the agent's open descriptors with its limit, and names that cause.

**Test.** `tests/cases/operator/agent-out-of-descriptors-blamed-on-up`.
