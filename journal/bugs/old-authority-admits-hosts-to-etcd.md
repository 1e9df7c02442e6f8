# An authority of release 0.3.0 let hosts' keys reach etcd (N14)

**Found by** a reader of the code; it was a stated limit.

**Symptom.** etcd accepted any certificate of such an authority, on both of its ports.

**Cause.** Its coordinators' certificates bear no name that hosts' lack, and etcd 3.4 can allow only one name. No agent can issue new
certificates, since `ca.key` is on no member.

**Fix.** etcd obeys an authority's name constraints, and does not check who signed an authority that it is told to trust. Each agent gives its
etcd a copy that vouches only for the coordinators' addresses: those in its cluster file, and those in the certificates that the other two say they have.
A renewal keeps the addresses, so nothing restarts. The new authority is narrowed too, while a rotation trusts both.

**Since replaced.** A host whose certificate named a coordinator's address was still admitted. [The fix for that](old-authority-admits-host-beside-coordinator.md) took the place of this one.

**On the way.** Trusting the three coordinators' own certificates would make each renewal wait for a restart of every etcd. A list of revoked
serial numbers needs every host's certificates, past ones too. etcd's own users and roles do not guard its peer port. An authority for each
coordinator, made from its own key, would close the rest, but no etcd could then start before it had learned the others' keys, and every client of etcd would need a second certificate.

**Tried for the rest.** A lone etcd 3.4.23 was given each kind of trusted file, and shown three certificates with one address: a coordinator's, its renewal, and a host's.

| etcd trusts | Coordinator | Renewed | Host |
|---|---|---|---|
| The authority | Admitted | Admitted | Admitted |
| A copy that is constrained to the coordinator's subject, as a critical extension | Refused | Refused | Refused |
| The same, not critical | Admitted | Admitted | Admitted |
| The coordinator's own certificate | Admitted | Refused | Refused |

Only the last shuts the host out. But it also shuts out each renewal, the agent's own included, until every etcd has restarted, so `certificates renew` would
cost the quorum. It also needs the coordinators to tell each other their certificates before any etcd starts, which changes the wire. It was not built.

**Cost.** Under such an authority, a coordinator's new address restarts the other two's etcd in place, one at a time, unless they have the new
cluster file. If the moved coordinator is not voting meanwhile, writers wait for those restarts.
