# A resent record was accepted though nobody ran its handler

**Found by** a tester of the cluster's clients.

**Symptom.** After the agent's restart the change took effect, and its handler waited for ever.

**Cause.** The check was skipped for a resend, which may be in the log already.

**Fix.** A resend that is known to be new is checked like any other.

**Test.** `HandlersOfProcesses.AKindThatNoMemberRunsIsRefusedWhenItIsResent`.

**Cost.** None expected.
