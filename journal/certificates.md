# Certificates by default

## The problem

With the default `up`, the user `nobody` read etcd, inserted a rule and erased the log. And replacing certificates as
documented restarted every member, cut each host off until its turn came, and so had the fence program called for all of them.

## On by default

| Option | Verdict |
|---|---|
| Unix sockets on loopback | A second transport, for agents and for etcd, that real machines never run |
| `up` adds `tls_directory` to the file | Rewrites the user's file, and leaves programs that build a `Config` open |
| **No `tls_directory` means that members issue their own, among their data** | Chosen. Old files and programs work unchanged, and there is no plain mode left |

The folder's name has the cluster's id, since two cluster files may share a state folder.

## Replacing them under a running cluster

Agents compare the files' stamps at each handshake and once a second. etcd reads its certificate at each handshake, but its
authorities only as it starts, so the agent restarts it [in place](etcd-in-place.md), after handing on its leadership.

Cross-signing the new authority would save one of the three steps. The authorities of 0.3.0 have a path length of 0, which
forbids it.

## Revoking

| Option | Verdict |
|---|---|
| A CRL | Needs `ca.key`, which is on no member, where a fence is run |
| A serial number, in the log | The root may never have seen the host's certificate, and earlier ones stay good |
| **A name and a time, passed from member to member** | Chosen. It covers every earlier certificate, and needs no root |

A coordinator's certificate is not revoked this way, since it also opens etcd. etcd's own lists go by serial number, and nobody keeps the
numbers of earlier certificates. Nor is a coordinator ever fenced. Replacing the authority does the job, with no restart of the cluster.

etcd knows nothing of that list, so it is told to accept only a name that coordinators' certificates bear. A fence revokes only
when asked: a revoked host cannot be told that it was fenced, and would keep its readers.

## The careless operator

`tests/cluster/operator/careless.py` fails on 0.3.0 in at least 7 of its first 8 seeds of 30 steps. One is only a second cluster that would not start. In the two others that we traced,
`down --erase` on a copy of the folder removed the running original's domain. It found nothing in this release in 16 seeds, of
780 steps in all. Writing it did show that two `up`s at once could each start half of the members; `up` now locks the file.
