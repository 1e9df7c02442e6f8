# Batched lookups: page walks and instructions add up

**Problem.** On 12 GB, lookups should reach half the rate of the floor (read a pointer, then the rule), and 1 billion a
second on 32 cores. The first design reached 0.25 to 0.32 of the floor: 290 to 310 million a second.

Unless a line says otherwise, figures are from `classifier-bench lookups` with 32 threads and Zipf 0.99, on a shared
32-vCPU guest (EPYC family 26). Its speed drifted by a factor of two, so only ratios within a run mean much.

## What limits it

The profile put 55% of the time on the instruction that prefetches a rule. A loop of random prefetches, with *k*
independent instructions after each, showed why (ns a prefetch, one thread, huge pages in the guest):

| Memory | k = 0 | 10 | 25 | 50 | 100 |
|---|---|---|---|---|---|
| 8 MiB | 0.9 | 1.6 | 3.1 | 5.4 | 9.9 |
| 1 GiB | 5.9 | 6.1 | 9.0 | 20 | 49 |
| 8 GiB | 25 | 24 | 31 | 49 | 88 |

The cost follows the span of memory long after every cache has stopped helping, and other work does not hide it. The
likely cause is that the hypervisor maps the guest with small pages, and that a prefetch holds the reorder buffer until
its page walk ends. The guest has no performance counters to confirm it. So a lookup costs its walks *plus* its
instructions, and walks overlap only if the prefetches are close together.

## Designs

| Design | Ratio at burst 32 | At 256 | Fate |
|---|---|---|---|
| Prefetch as soon as an address is known | 0.28 | 0.23 to 0.26 | `experiments/classifier/interleaved.cpp` |
| Prefetches in loops of their own | 0.41 | 0.37 | Kept in all that follow |
| AVX-512, compressing each bucket's slots | 0.50 | 0.50 | No faster in cache: the compiler spilled vectors |
| AVX-512, gathering eight slots at once | 0.50 | 0.53 | That step took a third of the time on ClassBench |
| AVX-512, compacted lists and scalar loads | 0.51 | 0.55 to 0.57 | `experiments/classifier/intrinsics.cpp` |
| **AVX2 kernels, and a first tuple with no lists** | **0.53 to 0.54** | **0.53 to 0.56** | The product |
| The same, fetching all rules in one wait | 0.47 to 0.51 | 0.58 | See below |

The AVX-512 version looked finished until it ran on a second machine (family 25), which has only AVX2. The fallback gave
0.44 there. Plain loops left to the vectorizer took 185 instructions a lookup, traffic and check included (counted with
callgrind), where the estimate had been 104: GCC transposes packets poorly and turns selections into branches. Two small
AVX2 kernels and a first tuple with no lists brought that to 154, and match the AVX-512 version on generated tables.
That version is still 10 to 65% faster on ClassBench sets where it can run, which did not pay for a third code path.

## Wrong guesses

- *Blocks 256 bytes apart use a quarter of the cache sets, so rules need colouring.* With 320-byte blocks and as many
  rules, the floor and the lookups were both 2 to 5% slower.
- *A batch is never worse than a single lookup.* A batch of one took 190 ns on a table of five rules, against 42 ns for a
  plain loop. Fewer than four packets now take the plain loop.
- *Rules are the slowest misses, so a batch should wait for them only once.* Reading the other tuples' buckets before
  any rule, on a quiet family 25 machine, gave 423 to 428 million a second at burst 32 against 426 to 449, and 535 to 577
  at burst 256 against 517 to 552. Workloads use 32, so it was dropped. The interleaved design gave 248 to 265 there.
- *Prefetching a clump of replacements will speed a writer up.* By itself it made no measurable difference. See
  classifier-replicas.md for why.

## What memory allows

`classifier-floors` (experiments/) has no classifier in it: it draws Zipf ranks and reads memory laid out like the table.
These are ns a lookup on each of 32 cores of the family 25 machine, the median of three runs. A billion a second is 32 ns.

| Reads | Burst 32 | 256 | 1,024 |
|---|---|---|---|
| None: the draws alone | 3.5 | 2.6 | 2.6 |
| A bucket (in 1 GB) | 17 | 12 | 13 |
| A rule (in 11 GB) | 27 | 21 | 25 |
| A pointer (in 0.34 GB), then the rule | 40 | 35 | 46 |
| **A bucket, then the rule** | **40** | **37** | **48** |
| The same, prefetching only to L2 | 43 | 38 | 52 |
| The same, non-temporal | 44 | 40 | 52 |
| The same as a rolling pipeline, 32 ahead | 45 | 39 | 45 |
| With 16 or 64 more instructions in a loop of their own | 43, 46 | 40, 46 | 56, 78 |
| With 16 or 64 more after each prefetch | 49, 76 | 46, 76 | 60, 104 |

- **Two bare reads take longer than the target allows** on this machine, with no hash, match or check.
- A smaller index would not help: a bucket costs no more than a pointer.
- Software pipelining, the obvious next design, loses. 64 instructions cost 9 ns beside the prefetches and 39 ns among them.
- Larger batches lose, presumably because a page's translation is gone again before its line is used. With the classifier's
  batch raised to 1,024 on family 26, bursts of 256, 512 and 1,024 gave the same rate within 2%.

## Second pass: fewer instructions, and a sieve

Instructions a lookup by callgrind, with AVX2 and burst 32, and million lookups a second on one core of family 25:

| Table | Instructions before | After | Rate before | After |
|---|---|---|---|---|
| Generated, in cache, with draws and checks (32 cores) | 158 | 150 | 1,540 | 1,695 |
| acl1_1k | 692 | 489 | 9.3 | 11.8 |
| fw1_1k | 731 | 498 | 9.6 | 14.7 |
| ipc1_10k | 1,134 | 657 | 7.6 | 12.0 |
| fw1_10k | 397 | 399 | 21.9 | 21.6 |

- **The sieve** (tuple pruning by each byte of the packet) at first made ClassBench *slower*. It cut the buckets read from 5.3 to
  3.8 on fw1_1k, but the rules matched rose from 3.8 to 9.8. Asking three tuples a round had been cheap because most were empty
  for the packet; now all three were likely hits, and two were wasted. Sifted packets therefore ask one tuple a round.
- **Packing a bucket's slots with a permutation table** replaced a pass for each rule of the fullest bucket.
- **Fetching the later tuples' rules before matching the first tuple's** took the ratio at burst 32 from 0.51 to 0.56 on
  family 26, and from about 0.54 to 0.55 on family 25. Splitting the first rules' prefetches around that step added nothing.
- **Bursts of 1** spent more in setting up vector loops than in drawing a packet, and now use none. With the table in cache a
  lookup fell from 84 to 52 ns. On 12 GB it is two misses in a row, and rose from 87 to 99 million a second.

Tried in one process, alternately, on family 26 (share of the floor at bursts 32 and 256; the product had 0.57 and 0.57), and dropped:

| Change | Result |
|---|---|
| Hash 16 packets, prefetch them, and so on | 0.58, 0.57: within the noise |
| That, and prefetch rules as each 16 buckets are read | 0.54, 0.55 |
| That, and leave the last tuple to a round of its own, which spares a sixteenth of the rules | 0.52, 0.57 |

On 12 GB the pass gained 7% at burst 32 and 3 to 10% at 256. With no tuple skipped it lost 5%, since packets that found a rule
in the first tuple now go on a round later.

## The target: met narrowly on one machine, missed on the other

**1 billion lookups a second**, at burst 256 on 32 cores. On family 26 three rounds gave 1,030, 1,090 and 986 million, over a floor of
1,810. On family 25 they gave 528, 559 and 548, over a floor of 936. This is where the time goes at burst 256 on 12 GB (family 26, 16
threads, sampled by the clock):

| Step | Share |
|---|---|
| Waiting for the first tuple's rules | 31% |
| Waiting for its buckets | 13% |
| The other tuples' buckets and rules, for a tenth of the packets | 26% |
| Hashing, reading buckets and matching | 10% |
| Drawing packets and checking answers | 10% |

A lookup makes 2.42 reads to the floor's 2, and about 120 instructions to its 30, and the two costs add. On family 25 no design
that reads an index and then a rule can reach the target. The lever left is one page walk in place of two, by keeping each rule in
the page of its bucket. That needs a heap that allocates near an address, and was not built.

Half the floor is met for tables as generated, at bursts of 32 and 256. At burst 1 family 26 gives 0.48, or 0.38 without skew. Nor is it met when priorities force every lookup through all four tuples: that is
four buckets and two rules against the floor's two reads, and gives 0.21 to 0.33.

Not tried, because each changes what is measured: a cache of hot flows in front of the table, which would spare readers the rules
that the tracker protects; keeping the 64 bytes that lookups read apart from the rest of a rule, which would shrink the 12 GB to 4;
and prefetching the next burst's buckets across a safe point, which the floor could do as well.

## 64 KiB objects

One pair of runs had shown 542 million reads a second under gracetree and 776 under DPDK. It did not reproduce. In six alternate
pairs with equal seeds gracetree read 855 to 930 and DPDK 653 to 937. A guess that a backlog moves hot rules to small pages, and so
changes their cache sets, was tested with 200 ms sections that grew the heap by 240 MB: neither tracker's rate followed. Blocks
64 KiB apart do share cache sets, and cost about a quarter of the rate against the same 15,000 rules at 256 bytes, with any tracker.
