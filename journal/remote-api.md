# The remote API

## Order across servers

A change that a client gave up may still wait in a paused server, and must not take effect after the client's later ones.

| Option | Against it |
|---|---|
| Send it again under the same identity | A verdict may be forgotten, and every client would need the protocol's rules for resending |
| A time after which it is void, which the client waits out | Each move costs the whole timeout, and the root's clock may go back |
| One epoch for all remote clients | One client's move refuses the others' changes |
| A session in each record, ended by a record | Chosen. A move costs one commit |

A session is a position in the log, so replicas keep only the 512 highest ended ones of each client, and count all lower ones as ended. That is 4 KiB a client, changed by one store.
A client ends a session only after an unknown change, so the list turns over slowly.

## Where gRPC lies

A command that loads gRPC starts about 50 ms later, and an agent would carry it for nothing. So `gracetree` hands over to `gracetree-remote`, which has the same commands.
Commands and server both call one `Service` interface, so the verdicts and messages are the same. Edits travel as text, which any language can write.
The Python package holds the API's descriptor and no generated code, which would tie it to some releases of protobuf.

## Figures

`bench/classifier/remote-commands`, with a million rules, and every process on the same 3 cores of a busy machine. The range of three runs, local and remote in turn:

| | Local | Remote | Aim |
|---|---|---|---|
| `apply` of a million changes | 0.72 to 0.83 s | 1.27 to 1.45 s | 5 s |
| One change of 100,000 edits | 0.15 to 0.21 s | 0.28 to 0.33 s | |
| `load` | 0.7 to 1.1 s | 1.5 to 1.7 s | |
| `lookup` of a million packets | 0.25 to 0.29 s | 1.0 to 1.1 s | |
| The median round trip on a stream | 0.58 to 0.60 ms | 0.90 ms | 0.5 ms more |

Round trips were first timed one way after the other, and differed by up to 1.2 ms, most of which was the disk's changing pace. They now take turns change by change.
In twelve such medians on that machine, the server added 0.26 to 0.66 ms; the two above 0.5 came while local changes took over 1.1 ms.
Most of it is the kernel's waking of threads: gRPC answers each message with an update of its window. A short time slice for the streams' threads gained nothing that showed, and was left out.
