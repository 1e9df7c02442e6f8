# How a coordinator talks to etcd

## The problem

Every batch waits for one etcd transaction, so its time is part of every retire-to-free. On a one-core coordinator etcd's
CPU time also caps the rate of batches.

## Options

Measured with 400 transactions each, to the leader of three members on loopback under TLS, on a shared 32-core virtual
machine where a bare flush took 0.33 ms.

| Client | 8 kB p50 | p99 | leader's CPU | 40 kB p50 | p99 | leader's CPU |
|---|---|---|---|---|---|---|
| JSON gateway, libcurl | 5.5 ms | 8.8 ms | 8.2 ms | 8.5 ms | 13.0 ms | 11.7 ms |
| gRPC, libcurl | 3.4 ms | 5.8 ms | 4.9 ms | 4.0 ms | 9.2 ms | 6.2 ms |

The gateway was built first, on the guess that it would add about 1 ms. It decodes JSON and base64 and then makes the same
gRPC call to itself, which adds 2 to 4.5 ms.

libcurl 7.88 fails on HTTP/2 without TLS, which loopback clusters use. gRPC's own library brings generated code, protobuf,
Abseil and a thread pool for seven calls. So the client is nghttp2 for the framing and protozero for the messages.

A transaction sent to a follower took 0.8 to 0.9 ms longer. The root does not move etcd's leadership to itself, since then
every death of a root would also cost an election. `GOMAXPROCS` of 1, 2 and 4, and `GOGC=400`, all gave a p50 from 2.9 to 3.4 ms.

## What a commit costs, and what does not help

`gracetree-bench-etcd commit --seconds 2.5` on an otherwise idle 32-core AMD EPYC virtual machine: three members under TLS on
one disk, up to 400 commits a second, with the archivers' reads and deletions. Milliseconds, in three runs.

The floor is one flush, 0.2 to 0.3 ms, on two members at once, and two round trips on loopback: about 0.4 ms. etcd takes four
times that. We guessed that its garbage collector, its snapshots or its database's flushes were the cause. None is:

| 4 kB | p50 | p99 | Leader's CPU |
|---|---|---|---|
| As shipped | 1.62, 1.60, 1.77 | 3.8, 3.4, 4.1 | 2.15, 2.14, 2.33 |
| Through a follower | 1.95, 2.00, 1.88 | 3.8, 4.2, 4.1 | 1.66, 1.73, 1.64 |
| `GOGC=800` | 1.66, 1.78, 1.69 | 3.4, 3.8, 3.6 | 2.17, 2.31, 2.24 |
| `GOMAXPROCS=1`, as on one core | 1.73, 1.77, 1.90 | 4.4, 4.5, 5.1 | 1.56, 1.58, 1.71 |
| A snapshot every 1,000 entries, not 64 | 1.49, 1.61, 1.91 | 3.0, 3.7, 3.7 | 1.93, 2.12, 2.44 |
| The database flushed every 1 s, not 0.1 | 1.47, 1.69, 1.70 | 3.0, 3.7, 3.7 | 1.95, 2.23, 2.21 |
| Compaction every 2 s, not 0.25 | 1.53, 1.75, 1.64 | 2.9, 3.6, 3.3 | 1.96, 2.25, 2.11 |
| Those three and `GOGC=800` | 1.65, 1.83, 1.76 | 2.6, 2.9, 2.8 | 2.06, 2.25, 2.18 |

Together they take 1 ms off the p99, but the slowest commit goes from 6 ms to 13 or more, and rarer snapshots alone add 0.12 s to a
cold restart. So no flag changed. Making the root's etcd the leader would gain 0.3 ms and a round trip, and put an election into
every death of a root; it was not built.

A second set of runs was on a slower machine, and its second run was disturbed by the host:

| | p50 | p99 | Leader's CPU |
|---|---|---|---|
| 4 kB | 1.97, 5.95, 1.85 | 4.5, 16.6, 5.1 | 2.65, 4.80, 2.45 |
| 4 kB, etcd 3.5.16 | 1.77, 4.88, 1.96 | 4.1, 15.6, 4.2 | 2.41, 4.42, 2.53 |
| 25 kB | 2.01, 5.16, 2.38 | 5.8, 15.0, 7.0 | 2.86, 4.70, 3.04 |
| 250 kB, unpaced | 4.00, 6.05, 4.30 | 18.3, 27.9, 18.8 | 7.22, 10.18, 7.25 |

A commit thus costs the leader about 2.4 ms of CPU and 0.02 ms for each kB, and etcd carries about 50 MB a second. 500,000
replacements a second at 20 bytes are a fifth of that, so hashes in place of bytes would gain little. What matters is the number of
commits: even with one thread, 400 a second take two thirds of a core. Members pinned to one core each were not measured.

## Generated messages

`protoc`'s lite C++ for the calls alone is 53,000 lines, 450 kB of code and 16 s of compiling, and would link libprotobuf into every
application, beside whatever version that has. The definitions come in a Debian package that pulls in 140 others. So only the field
numbers are generated, by `tools/etcd-fields`; the result is committed, and CI checks it against the definitions.
