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
- *Prefetching a clump of replacements will speed a writer up.* It made no measurable difference on 12 GB beside busy
  readers. In profiles the heap's allocation and the swap take more of a writer's time than the search does.

## The missed target

Half the floor is met, narrowly, for tables as generated (docs/classifier.md has the figures). It is not met when
priorities force every lookup through all four tuples: that is four buckets and a rule against the floor's two reads, and
gives 0.23 to 0.35.

1 billion lookups a second is missed. On the family 25 machine the floor itself is 0.93 billion. On the family 26 machine
the best figure seen was 707 million, from the AVX-512 version in a quiet minute with a floor of 1,329 million. That is
45 ns a lookup on each core, of which about 15 ns is instructions (the rate on a table that fits in cache) and the rest
is memory. The target allows 32 ns, so it needs fewer page walks, not only fewer instructions.

Not tried, because each changes what is measured: a cache of hot flows in front of the table, which would spare readers
the rules that the tracker protects; and prefetching the next burst's buckets across a safe point, which the floor could
do as well.
