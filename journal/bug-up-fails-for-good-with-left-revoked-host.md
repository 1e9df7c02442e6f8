# Once a host has left and been revoked, every `up` waits its whole timeout (120 s) and fails

**Promise.** O1, O2; C18 (a host that has left stays out across restarts); O12 (`status` is true).

**Trigger.** Retire a host that is not the last in the file, and so cannot be removed from it: `host leave host1`, `certificates revoke host1`. Then `down` and `up`.
`up` exits with 2: "host1 is not ready: no root can be reached", though a root runs and the others work. So does every later `up`. The host shows `leaving` for good,
`host leave` fails, and each `down` keeps its replica.

**Cause.** With a new domain, a host that has left leaves again as a new incarnation (`agent/host_role.cpp:50-54`), which a revoked host cannot do: `revoking.cpp`, `answer_revoked`, answers only the fenced.
Since f262b0d, `local_cluster.cpp:43-46` waits for that.

**0.4.0** does not fail in `up` here, since it forgot the leave. The failing `up` is new in f262b0d.

**Possible fix.** In `not_ready`, wait for the confirmation only for a few seconds after the others are ready: the host admits no reader either way.

**Found by** a tester of the operator's tools.
