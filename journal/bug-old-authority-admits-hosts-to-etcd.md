# An authority of release 0.3.0 lets hosts' keys reach etcd (N14)

**Found by** a reader of the code; it is a stated limit.

**Symptom.** etcd accepts any certificate of such an authority.

**Cause.** Its coordinators' certificates bear no name that hosts' lack, and etcd 3.4 can allow only one name.

**Fix.** None: it is open until the authority is replaced, which is the documented upgrade step. No agent can issue the new
certificates, since `ca.key` is on no member.

**Test.** `tests/cases/operator/old-authority-admits-hosts-to-etcd`, which is expected to fail. Its control replaces the
authority, and passes.

**On the way.** Two ways round were weighed and not built. Trusting the three coordinators' own certificates in place of the
authority would make each renewal wait for a restart of every etcd, and lose the quorum meanwhile. A list of revoked serial
numbers needs every host's certificates, past ones too, which no coordinator has.

**Cost.** None.
