# Under an authority of 0.3.0, a host at a coordinator's address reached etcd

**Cause.** [The earlier fix](old-authority-admits-hosts-to-etcd.md) told coordinators by their addresses, since their certificates had no name of their own.

**Fix.** etcd always demands the name `coordinator.gracetree.invalid`. A coordinator whose certificate lacks it does not start, and says to renew it; `up` and
`init` do so where `ca.key` is. The narrowed authorities, and the names that coordinators told each other, are gone.

The plan was to demand a new authority. That is not needed: no release ever gave a host that name, so three new certificates under the old authority close
the gap, and no host needs a new file. An authority of the operator's own, which used to admit every host, now has to give the name too.

**Test.** `tests/cases/operator/old-authority-admits-host-beside-coordinator`, and `tests/cases/store/old-authority-keeps-quorum`.
