# Pacing files by the link's queue

**Problem** A host that fetched a checkpoint over a slow link was [named silent](bugs/host-on-a-slow-link-named-silent.md), and reported `replica-failed`. With Reno, a 2 Mbit/s link's queue grew
until it was full, at 4 s. Heartbeats and handshakes waited there too. The floor is a link that is always busy, with an empty queue.

| Option | Why or why not |
|---|---|
| A fixed rate, or a fixed window | Either fills some link, or slows every load on a good one |
| Pace only a host that the root has named | A loader's uplink is never named, and a returning host is fast more often than slow |
| BBR or TCP-LP on these sockets | Modules that a machine may lack or forbid |
| The log's `Throttle` | It times one stretch at a time and grows by half, which is slow for a short stream to a far site |
| Credits from the receiver | New frames, and a busy receiver's core would count as a queue |
| **The sender limits the bytes that its kernel has unacknowledged** (`send_window.hpp`) | No change on the wire. Only this one was built |

The window gains each byte that is acknowledged. While the oldest byte is over 50 ms late, the window also fades, over a round trip and 120 ms. So it settles at what the link carries in that time.

Single runs on four busy cores:

| | Before | After |
|---|---|---|
| The longest queue in 20 s of a fetch at 2 Mbit/s | 4.07 s; named silent, and `replica-failed` | 0.29 s, with two files at once |
| A load of 8,000 rules through an uplink of 300 kbit/s | 24.5 s; named silent twice | 24.5 s; never |
| The same at 80 kbit/s | Refused | Refused |
| Three loads of 300,000 rules on a fast link | 0.56 to 0.76 s | 0.50 to 0.71 s |

This kernel has no netem, so far links were tried only in the model of `send_window_test.cpp`. A stream that starts behind another takes that one's queue for distance, and adds its own 120 ms.
A link that slows in the middle of a file still gets the whole old window.
