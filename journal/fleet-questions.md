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

## The second round

The first left a wave of 31 ms against the floor's 13, and a rate that no agent's use of its core explained. Here, with every member on a few shared cores,
a change takes 12 ms and nothing stands out. So:

| Question | Smallest cluster | Beside |
|---|---|---|
| Which host and which stage end each wave, where a packet passes through a tunnel on the host's one core? | 33, the least with three full levels | A temporary build that stamps each batch |
| Do the renewals of cached checkpoints, which all hosts fetch at once, make the tail? | 33 | The same run with none |
| Is the rate bound by the slowest core, or by the pacer's window, which every host's stalls shrink? | 33, then 110 | The same run with a longer window |
| Does the recorded history hold when unsynced writes are really lost, and peers get no reset? | 10 of those | |
| Does each procedure refuse nothing with a fault in its middle, when members share no kernel or disk? | The same | |
| Do 100 newcomers at most double p99 at 50,000 a second? Four cores carry that many only at 1,000 | 110 | The same run before and after |
| With hosts dead, cut off and slow for five minutes, and then the root and a relay killed, what do the healthy hosts wait? | 110 | The same run's calm phase |
| A leaf's agent costs as much as 0.5.0's, though applying is cheaper on one machine. Where does the gain go? | 11 | 0.5.0's profile on the same hosts |

## The third round

The narrow tree has won on rate in whole runs, which differ by 15% anyway. Local processes cannot compare shapes, since a relay's cost is its packets' and its own core's.

| Question | Smallest cluster | Beside |
|---|---|---|
| Which shape of tree, and which batch period, should be the default? | 110, the size of the targets | The others, taking turns in one run |
| Do the fixes for failures that add up, and for slow links, hold with real links? | 110 | The second round's 3.0 and 1.5 s |
| Does the rule table's recorded history hold through real power losses and partitions? | 10 | |
| In one late run on 110, commits took three times as long. Was that the build or the machines? | 11 | The commits of earlier runs |
| Eleven machines left that open, and the other rounds on 110 had a priority that is not shipped. Is the final build slower? | 110 | 0d15ae1d and the floor, in turn, three times each |
| How far from the floor is a wait for the slowest of 997 hosts, and do they make 2 billion reads a second? | 1,000 | The floor, in turn, three times each |
| What do the healthy hosts wait with ten away, and when the root and a relay die too? | 1,000 | The same run's calm phase |
| Does the wider root also pay at 1,000, where it has 24 children? | 1,000 | The old shape, taking turns in one run |

No more than 500 machines could be had, so the last three were put to 500.

## The fourth round

The wide root is withdrawn, a takeover is quicker in the simulator, and a slowing host no longer holds writers back there. Local processes have no distance, and share their cores.

| Question | Smallest cluster | Beside |
|---|---|---|
| Offered 500,000 a second, which hosts run out of core: relays, writers or the slowest machines? Do narrow relays pay under a narrow root? | 110, the size of the target | Shapes that take turns in one run |
| How much of a leaf's core do fewer batches save, and what do they add to the wait? | The same | Periods that take turns |
| Is the takeover quicker with real handshakes, 20 ms away? | The same | a752c022 |
| How does the final code compare with 0.5.0 and the floor? | 110 | Both, in turn, three times each |
| With hosts away, and then the root and a relay killed, is none refused, and what do the healthy hosts wait? | 110, and once that has passed 1,000 | The same run's calm phase |
| How far is it from the floor at that size? | 1,000 | The floor, in turn |

Again no more than 500 machines could be had. The takeovers of the two builds were compared with no distance, and only the new one ran with it.

## Distant sites, a failed rack and an empty fleet

On one machine, 100 agents share 32 cores, and their delayed links are processes on those cores too. So these need separate machines, of which about 100 in five sites are enough:

- With real round trips of up to 250 ms, does the survey find the short tree, and is a calm change within 1.25 times the least time?
- With a host away, do the healthy hosts stay within 1 s through a paused relay, a rack that fails at once and a killed root?
- Does a whole fleet of empty hosts serve a million rules again within 2 minutes?

## The same at the size of the target

The run of 100 hosts left a rack that cost 2.3 to 2.9 s, and had no measured floor. Each site of 20 hosts had only two levels, and a wait for the slowest of 100 says little about the slowest of 1,000.

| Question | Smallest cluster | Beside |
|---|---|---|
| Does the mended tree hide a rack that holds both gateways of distant sites, with real handshakes? Is the calm p99 the machines' or ours? | 100 hosts in five sites | The floor with the same sites, in turn |
| With deep trees in each site, is a calm change within 1.25 times the floor? | 1,000 machines | The floor, in turn |
| With 1% of hosts away, is the healthy hosts' p99.9 within 1 s, through a burst, a rack of 40 and a killed root? | 1,000 | The same run's calm phase |
| Do three coordinators get a million rules to 1,000 empty hosts within 2 minutes? | 1,000 | The 13.5 s of 100 hosts |
