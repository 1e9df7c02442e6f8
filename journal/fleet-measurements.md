# Measuring the fleet at 1,000 and 110 machines

[docs/fleet.md](../docs/fleet.md#measurements) has the targets, the results and the method. This entry has the runs that
the manual sums up, and what stands behind each miss. 1,000 machines ran 51fd2f8. Times are p50 / p99 in ms.

## Every run of the floor

Shapes are the root's fanout, the relays' fanout and the batch period. Rounds are in order, and each began with our run.

| 1,000 machines | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Day, 10, 10, 5 ms, straight after our run | 99 / 809 (1,000 ns a record) | 120 / 780 | 69 / 793 |
| Day, 10, 10, 5 ms | 47 / 143 | | |
| Day, 10, 10, 10 ms | | 57 / 222 | 51 / 146 |
| Day, 6, 6, 5 ms | | 50 / 118 | |
| Day, 32, 10, 10 ms | **45 / 114** | | |
| Night, 10, 10, 5 ms | 35 / 79 | 43 / 138 | 48 / 185 |

The first row is not used. It is slow every time, in its commits too, probably because each machine had just freed a
gigabyte. Strict alternation with one run of the floor would have shown us four times better than the floor at p99.
