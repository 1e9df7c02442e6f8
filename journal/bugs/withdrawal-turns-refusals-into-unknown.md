# After a withdrawal, changes that waited for room ended as unknown

**Found by** A tester of the cluster's members. Release 0.4.0 did not have it.

**Symptom** With every member up, all 5,000 changes of a `rules apply` at the cap printed `unknown`, though none was in the log.

**Cause** A withdrawal makes clients resend. The agent's wait for room then began again, but the client's timeout did not, and came first.

**Fix** Each bundle of requests says how long it has waited, and the agent's wait for room counts from the call. That also covers a restarted agent.

**Test** `tests/cases/members/withdrawal-turns-refusals-into-unknown`.

**Cost** Four bytes in the frame that clients since 0.5.0 send.
