# Commands acted on another cluster's agent

**Found by** a tester of the operator's tools.

**Symptom.** With a staging cluster's file, commands listed and deleted production's rules and took its host out.

**Cause.** A client took any socket in the folder that its file named for its own member's.

**Fix.** After connecting, and before sending anything, a client checks the folder's identity. So does `running_members`.

**Test.** `tests/cases/operator/commands-change-another-cluster`.

**Cost.** One small read for each connection.
