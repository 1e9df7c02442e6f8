# `up` began an empty log, and the host deleted the last copy of the rules

**Symptom.** The only coordinator's disk was not mounted, and the host's agent had rebuilt the rules from its cache. `up` exited with 0, and the host joined
with no rules and deleted its cache. `gracetree agent` did the same with or without a running host.

**Cause.** Only `up` checked for a missing log, and it waived the check if any replica was in memory, since a replica guards itself. One that comes from an
unconfirmed cache does not.

**Fix.** The store itself refuses to begin a log once any member's folder on the machine shows an earlier run, with no waiver. The agent stays up and says why.
`up` fails, but first starts the agents of the replicas that are in memory, so that `rules list --local` can save them.

**Limit.** A coordinator on a machine of its own cannot tell a lost folder from a first start. There [the hosts refuse](hosts-follow-a-log-begun-on-empty-disks.md).

**Test.** `tests/cases/operator/up-starts-empty-beside-a-replaying-host`.
