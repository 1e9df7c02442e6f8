# A site whose round trip rose fell behind for good

**Found by** Reading `Throttle`, and then the simulator.

**Symptom** With `reclaim = "host"`, the round trip between sites rose from 20 ms to between 180 and 280, with no cap on bandwidth. After 20 s at 50,000 changes a second, in five runs of six, hosts were 8 to 18 s behind and nothing came into force. Up to 145,679 changes were refused. a752c022 kept up.

**Cause** The throttle took any time above the link's quickest round trip ever for a queue. It had come to [bound children that are not named](../pace-of-the-lead.md), so their allowance never grew again. Once named, they got 32 KiB a round trip, as in a752c022.

**Fix** The allowance of a child that is not named grows again once its round trip stops rising. And a round trip with the least allowance, which leaves no queue to drain, becomes the new quickest.

On real processes, one host's round trip rose from 10 to 220 ms. After 12 s at 40,000 a second, changes took 6.8 s to come into force before the fix, 0.25 s after it, and 0.26 s with a752c022.
Those are single runs with TCP Reno. With BBR all three took 7 to 8 s, probably because BBR also keeps its quickest round trip, for 10 s.

**Test** `ProtocolAway.SitesWhoseRoundTripRisesKeepUp` and `AHostWhoseRoundTripRisesWhileItIsBehindCatchesUp`.

**Limit** A rise to 400 ms at full rate still had half a second of changes refused, where a752c022 refused none. A named host whose every batch is over 64 KiB does not learn the new round trip.
