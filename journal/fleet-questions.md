# Questions that only separate machines can answer

Local processes share cores, a kernel and a loopback interface, and the simulator charges a fixed time for a frame. Neither can say:

| Question | Smallest cluster | Beside |
|---|---|---|
| With shorter hops and cheaper applying, how far is a change from the floor, and which stage holds the rest? | 110 | The floor, in turn, three times each |
| Does the rate hold at 500,000 a second, or does a one-core relay, a leaf or the commit give way first? | 110 | The floor at that rate |
| What share of a core does a leaf's agent take, when each packet costs what it does on a virtual machine? | 110 | |
| A site's two gateways add a level. What does that cost, with sites 20 ms apart? | 110 | The same hosts with no sites |
| With 1% of hosts away, does the root name only those, though machines differ twofold in speed? | 110, then 1,000 | The same run's calm phase |
| How long do healthy hosts wait when the root or a gateway dies, with real handshakes? | 1,000 | |

Every free waits for the slowest machine, so the tail at 1,000 does not follow from the tail at 110.
