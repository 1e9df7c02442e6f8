# A host on a slow link was named silent again and again

**Found by** [A run on 110 machines](../fleet-second-profile.md#hosts-away). Local processes show it with `tbf rate 2mbit latency 2s`, and packets of 60,000 bytes or Reno.
With BBR and packets of 1,500 bytes they do not, and `bench/away/run` has a short queue too.

**Symptom** `silent-host` came every few seconds. If it came first under `reclaim = "host"`, the host was behind, set no pace, and so was never `slow-host`.
`fence_program` needs 30 s of unbroken silence, so it would not have run for these flaps, but nothing ruled that out.

**Cause** The link's queue grew to over a second. The acknowledgements of the host's reports, and then its new handshakes, waited there for longer than the link's timeouts. Each new connection filled the queue again.
Two things filled it: the log, of which 2 MiB may be on its way, and the renewal of the cached checkpoint. Our first guess was the checkpoint alone.

**Fix** A parent times the log to a named child, and halves what may be on its way once that takes 0.15 s longer than it did at best (`throttle.hpp`).
A host that is named slow, or was last current over 2 s ago, does not renew its cache.

Single runs of three hosts on busy cores, with 60,000-byte packets. Cells are the times that the host was named silent.

| | Before | No renewal | The throttle | Both |
|---|---|---|---|---|
| `host`, 30,000 a second, 50 to 60 s | 10 | 8, and 7 | | 0 |
| `cluster`, the same for 45 s | | | 2, and the fleet took 9,000 a second | 0, and it took 16,000 |
| `host`, 50,000 a second, 40 s | 3, and no `slow-host` | | | 0, and `slow-host` after 1.2 s |

In four more runs at 50,000 with both, `slow-host` came after 1.1 s, or 2.05 s in the one whose cores were most overloaded.

**Files** Once the log is trimmed past the host, it needs a checkpoint, and nothing paced files. With a log limit of 24 MiB, two runs named it silent two and three times from then on.
In one of them the root changed hands just before, while other work overloaded its cores. That was not explained further. [Files are now paced too](../paced-files.md), which the case `checkpoint-on-a-slow-link-silences-its-host` checks.

**Test** `ProtocolAway.ASlowLinkIsKeptBusyButItsQueueShortAlsoWithLogFromTheStore` and `HostCaches.AreNotRenewedWhileTheHostLags`. The simulator has no TCP, so it shows the queue and not the silence.

**Cost** A named host that returns starts with 32 KiB on its way, and half as much again after each round trip. That was not timed on real processes.
