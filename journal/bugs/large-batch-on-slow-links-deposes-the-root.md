# A large batch on slow links deposes the root

Open. It costs time, and every verdict was right.

**Symptom.** Three coordinators and three hosts, with each coordinator's output capped by `tbf rate RATE burst 128k latency 50ms`. `rules apply --wait` sent two changes, each of 30,000 insertions with comments of 250 bytes.
One run each, on a busy machine:

| Mbit/s | Seconds for a change, 2689d274 | Takeovers | Seconds, a752c022 | Takeovers |
|---|---|---|---|---|
| 400 | 1.5 | 0 | | |
| 200 | 3.3 | 2 | 3.6 | 2 |
| 100 | 5.7 | 2 | 5.7 | 2 |
| 50 | 12.1 | 2 | 10.0 | 2 |
| 20 | 28.0 | 3 | 27.0 | 3 |

**Cause, from reading.** `Lead` waits behind the batch on the link to each standby. Part of a frame is a sign of life to a host and to the root, but `CoordinatorMachine::arriving` ignores it on a standby.
The root hears no answer meanwhile, so it also stops showing life in the store.

**Why it is open.** No fix was tried. A standby could count those bytes, but they do not say whether their sender still leads, so one that has stepped down could hold off its successor for a whole transfer.
And where only the root's link is slow, the takeover is what ends the trouble.
