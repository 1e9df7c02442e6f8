# A cluster that is built anew with `init` takes the old cluster's keys, revoked ones too

**Promise.** S1 (the cluster's *own* authority), S2 (only members reach members), S12 (a revocation cuts off every earlier certificate of that host), C46.

**Trigger.** A host's machine is lost, and its certificate is revoked. Later the cluster is rebuilt as docs/etcd.md says: `down --erase` on every member, then "`init`, and the agents".
The issuing folder still has `cluster.toml`, so `init` refuses its options; the operator deletes that file and runs it again. It prints "wrote ... the certificates of 5 members", but has issued
none: the new cluster, with a new id, silently uses the old authority. The revocations went with the erased folders. The revoked key, with the new (not secret) cluster file, joins and changes rules.
(Read, not run: keeping `cluster.toml` and running `init site`, as the refusal advises, does the same, and the old cluster file then serves too.) It takes an operator's rebuild, so it is less plain than most of rank 1.

**Cause.** `src/cli/init.cpp:45` calls `issue_certificates()`, whose `Authority` (`src/cluster/config/certificates.cpp:30-36`) takes any `ca.crt` that is there, though its name holds another cluster's id. Revocations live only in members' folders.

**0.4.0**: the same code (read); the script's set-up does not run on it.

**Possible fix.** When `init` makes a *new* cluster file, refuse a `tls/ca.crt` whose common name is `gracetree OTHER-ID ...` (an authority of the operator's own has another name, and stays allowed). In docs/etcd.md, say to `init` a new folder.

**Found by** a tester of the operator's tools.
