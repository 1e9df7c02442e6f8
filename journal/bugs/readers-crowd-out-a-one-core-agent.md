# A few readers crowded out the agent of a one-core host

**Found by** A run on 110 machines. No release has it.

**Symptom** The fleet took 109,000 to 134,000 of 500,000 changes a second, where a slightly earlier build took 288,000.

**Cause** [Readers on a contended core](../contended-cores.md) never yielded. On the slowest hosts, four of them kept 43% of the core and the agent got 33%. Before, those were 23% and 52%.

**Fix** A reader there still yields if its last wait for a turn was under 4 ms. In single runs on those machines:

| | Thousands a second |
|---|---|
| Never yield | 115 |
| Never yield, with long turns | 131 |
| Always yield, which among hundreds of readers is a wait of seconds | 354 |
| **Yield after a wait of under 4 ms**; 16 ms; 60 ms | 329; 300; 325 |

**Test** None, since only a rate shows it. `bench/fleet` measures that.
