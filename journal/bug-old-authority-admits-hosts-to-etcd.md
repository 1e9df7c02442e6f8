# An authority of release 0.3.0 lets hosts' keys reach etcd (N14)

**Found by** a reader of the code; it is a stated limit.

**Symptom.** etcd accepts any certificate of such an authority.

**Cause.** Its coordinators' certificates bear no name that hosts' lack, and etcd 3.4 can allow only one name.

**Fix.** It stays open until the authority is replaced, which is the documented upgrade step. No agent can mend it alone,
since new certificates need `ca.key`, and that is on no member.

**Test.** None for the old authority. `Certificates.ByDefaultEtcdServesOnlyCoordinatorsAndNobodyElseCanReadAKey` covers a new
one.

**On the way.** Two ways round were weighed and not built. Trusting the three coordinators' own certificates in place of the
authority would make each renewal wait for a restart of every etcd, and lose the quorum meanwhile. A list of revoked serial
numbers needs every host's certificates, past ones too, which no coordinator has.

**Cost.** None expected.
