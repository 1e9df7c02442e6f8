# What an agent spends on each hop

[path-of-a-change.md](path-of-a-change.md) has since removed most of the remaining hops.

## The problem

A leaf's agent should take under 8% of a core at 50,000 replacements a second. It took 10.5 to 11.4%, and batches were about to come up to 250
times a second.

## Method

`gracetree-bench-agent` runs the shipped agents under TLS, each host on one core beside a reader that takes a tenth of it, and replaces rules of a
table of 990,000 through the installed client; half of the edits change the match. It prints each thread's share of a core and its turns on it.

**Every figure here is from a 32-core machine that was also compiling,** with a load average of 20 to 55. Runs of one build differ by up to a
factor of 1.5, and p99 by 2. The counts of turns are steady; the percentages are only a guide. None was repeated on a quiet machine.

## The profile

| A leaf, 210 to 220 batches a second | Share of a core | Turns a batch |
|---|---|---|
| Applying and freeing, nearly all cache misses in the table and the heap | 7.5 to 8.2% | 2.1 |
| The event loop | 2.7 to 3.0% | 2.8 |
| Waiting for the local grace period | 0.1%; 1.1 to 1.3% beside a reader that never idles | 0.3; 1.9 |

The guess was that TLS and copies mattered. Of the loop's time, 60% was the kernel's, mostly switching and waking; TLS was 14% and decoding 2%.
The roofline for a batch is one wake-up, one receive and one send.

## What changed

| Change | By itself |
|---|---|
| On a leaf the thread that applies also runs the loop, and another stands in during a long job | 4.9 to 5.1 turns a batch fell to 1.5 to 1.8. In two alternating pairs, 10.4% fell to 9.6%, and 8.3% to 7.7% |
| The loop polls the local grace period, with no thread for it | Not measured apart from the first. Together, beside a reader that never idles, 1,290 turns a second fell to about 550; the share went from 6.4% to 5.5% in one pair, and from 6.0% to 8.7% in the other |
| A writer's host frees when the root announces completeness | One commit less; not timed alone here |
| Requests, waits and receipts are kept and sent by the bundle | Made together with verdicts, so not measured alone |
| A client that neither writes nor waits hears of progress ten times a second | It was woken at each change, up to three times a batch. Not timed |
| A connection moves its backlog up only when half is sent | Not timed; it removes a copy of the whole backlog for each write |

Relays keep their own thread for the loop. That was argued, not measured: a replica that stalls unexpectedly would keep a batch from the whole
subtree for up to 25 ms, and the real machines showed stalls of 20 to 180 ms in applying.

## What did not help

A slice of 0.6 ms for the applying thread, so that it would displace a reader sooner. p99 was lower in three pairs and higher in the fourth, all within
the spread, so it was dropped.

## Overload

A client's requests wait in the agent, are taken in turn with other clients', and are refused by the bundle, unsent. Refusing at once when the
credit was used up would have failed every burst; waiting 0.5 s left too little of the second that an answer may take. They now wait 0.3 s, and 0.1 s once a queue
has stood for a second. Time with no root does not count.

With four hosts, one run each: of 500,000 a second offered, 480,000 were accepted, with p99 241 ms until in force; of 2,000,000, 605,000, with p99 187 ms.
None was unknown. Applying then takes 31 to 37% of each host's core, and the loop 2%, or 7% on the writer's host.

## Failures

`--fault`, six hosts, one run each, before the root's credits and announcements: new replacements were in force 571 ms after the root was killed, 336 ms
after a killed relay's restart, 29 ms after its fence, and 415 ms after a paused one resumed.

## What limits it now

Applying. The target needs an edit to cost under about 1.2 µs with cold caches, which leaves 2% for 200 batches a second.

## A missed wakeup in `share`

A `SharedLoop` test waited 60 s under ThreadSanitizer. `share(true)` set its flag without waking the worker, which then served nothing until its
next job. It now wakes the worker when the flag rises, and 120 repeats of those tests passed.
