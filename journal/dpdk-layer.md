# DPDK's RCU on a domain

**Problem.** A forwarder on DPDK uses `rte_rcu_qsbr`, and so do DPDK's compiled hash and LPM tables. Those import five of its calls, so a library that
comes first in the link can take their place. The interface differs from a domain's in four ways.

| Difference | Options | Choice |
|---|---|---|
| A program has many variables, and a writer may wait on one while it is online in another | One default domain, as for liburcu, would deadlock there | A named domain for each. The variable holds the name, so a secondary process finds it |
| An id belongs to no thread. DPDK's own tests register on one thread, report on a second and unregister on a third | A processor for each thread and id loses a section that passes between threads, and ends one whose thread ends | One library thread takes all the places and lends them. Only the process's end is then a death |
| A writer may report once and then wait while it is online | A starter that was paused can set a copy of the number back. The writer would miss its own token and wait for itself | Lent processors read the original number, one line for all, as DPDK's readers do |
| A check that does not wait must see every report made so far, or `rte_hash_add_key` fails with a free slot due | A poll samples lingering processors more and more rarely | Each check descends at once, as far as the first id that is late |

The defer queue is not a kind of free. A table's free function is only as thread-safe as the table's writers, so it cannot run on a library thread.

Two mistakes would leave readers unprotected, so both are refused. A process that cannot find the domain makes another only with proof that no process has it. And our header registers
under a symbol of its own, so a call of DPDK's symbol shows a reader whose inlined reports we would never see.

**Checked** by hand with DPDK 22.11's `rcu_qsbr_autotest`, `hash_autotest` and `lpm_autotest`, unchanged, on five lcores with Debian's libraries. All pass,
and the loader's trace shows `librte_hash` bound to our five symbols. They expect the first tokens to be 2 and 3, which holds because a domain starts no
probe until a reader has gone online. They passed again at 55334867. The project's own tests make a second process by `fork()`, with the variable in shared memory.

**EAL's secondary mode** needs huge pages, so it ran by hand in an emulated machine with four cores and Linux 6.1, three times. A primary replaced a block by `rte_rcu_qsbr_synchronize` and through a defer queue,
and changed a hash and an LPM table, while two secondaries made about 10 million checked passes over all three. None was wrong; with the wait left out, over 280,000 were. A stopped secondary was named after 1.0 s, showed in
`gracetree status`, and held its token until 6 ms after it was killed. A new secondary then took its id, another was the writer, and nothing was left in `/dev/shm`.

**Costs,** in ns of one thread's CPU time, from one run on a busy machine:

| | gracetree | DPDK |
|---|---|---|
| A quiescent state | 1.2 | 0.8 |
| Online and offline | 11 | 6.7 |
| Starting a grace period | 24 | 6.4 |
| A check that fails, with one reader | 75 | 1.3 |
| An enqueue, with its reclaim | 74 | 52 |

With one reader DPDK's scan is a load. The tree [wins as readers grow](climb.md).
