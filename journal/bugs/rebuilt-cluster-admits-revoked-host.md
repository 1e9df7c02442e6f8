# A cluster that was built anew took the old cluster's keys, revoked ones too

**Found by** a tester of the operator's tools.

**Symptom.** After `down --erase` on every member, a host that had been revoked joined the rebuilt cluster and changed its rules. That
happened both with a new cluster file from `init` in the old folder, and with the old files handed out again.

**Cause.** `init` took any authority that it found in `tls/`. The revocations went with the erased folders, though the authority lived on.

**Fix.** `init` refuses to make a new cluster file beside an authority that gracetree made. `down --erase` keeps `revoked/`, unless it also
deletes the authority's key or the certificates were self-issued.

**Test.** `tests/cases/operator/rebuilt-cluster-admits-revoked-host` and `tests/cases/operator/erase-forgets-revocations`.

**Cost.** An `init` that was cut short before it wrote the cluster file needs its `tls/` removed. A kept revocation also covers another
authority's certificate of that name, if it is older; `certificates renew` mends that. Old certificates on wholly new disks still need their
revocations repeated.
