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
