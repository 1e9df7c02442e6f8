# Following the manual as a new customer

Every part had tests, but nobody had typed the manual's commands in their order on a clean Debian 12, or run the main job from the
package, at full size, or beside an operator. Each of these found something that the parts' tests could not.

## The manual

| Step | What happened | Now |
|---|---|---|
| `gracetree up --heap 32GB`, after the walk-through's first `up` | Refused. The only advice was to erase the cluster | The page erases first, and the message says how to change a setting |
| Compiling `forward_packets.cpp` | No such file: the page did not say where the package puts it, or which packages it needs | It gives the command |
| `gracetree agent`, which the page showed before it named the user | It could not make its folder, but had made its domain. That private segment then kept the right user's agent out | The folder comes first |
| A trace saved as CSV | "Is not an address", of the whole line | The message names the commas |

Rereading prose does not keep it true, so the clean-system test now cuts the walk-through out of the installed page and runs it.
About 190 other ways of saving rule files, edit scripts, traces, workloads and cluster files gave the same result or a refusal. One is
read otherwise than its author may mean: a bare number after the protocol is a ClassBench rule id, not an action. The public sets have such ids, so that stays.

## What a reader should check

The example checked only the winner's number. A load that dropped an action for a moment, or a lost replacement, would have passed.
Now every action is `seal(number, version)`: the script counts each rule's replacements, and the rival loads give no actions, so they must keep them.

## 4,096 threads on 16 cores

The answers were right in every run. The time was not. With 3 million rules and 50,000 replacements a second, beside other work:

| Readers | Stall reports | Latest verdict |
|---|---|---|
| One host, free to move (two runs) | 91, 141 | 8.4 s, 14.8 s |
| One host, each kept on a core | 0 | 0.36 s |
| Four hosts (fw1_10k) on the same 16 cores | over 256 | 113 s, at 8,800 a second |
| Four hosts on four cores each | 0 | 0.08 s |

The first guess was the example's habit of going idle, or its lack of `SCHED_BATCH`. Neither mattered in 9 s runs without a load, where any
unpinned form was now and then slow. It takes a rival for the cores, such as a load's build, to put hundreds of readers past their turns at once.
Why those that may move do not recover was not traced. The third row is simpler: each domain has its own timetable, so four of them book each core four times over.

At 43 million rules, from the package, on 16 cores: the first load took 21 s. Under the readers the rival load took 63 s, with the doomed one
killed at 6% of its build. 4.1 million replacements ran at 49,976 a second through the switch, the latest 2.0 s late. 11 billion answers were right,
and two readers were reported after waiting 1.0 s for their core. Shared memory peaked at 55 GB. A second run, at commit 92f1012, had no report and a latest verdict of 1.2 s.

## Beside the careless operator

| Option | Sees | Cannot |
|---|---|---|
| The shipped agents, with the example's readers (`main_job.py --careless`) | The operator's edits, loads and restarts of the very cluster that serves | Tell a free that is early by less than a lookup |
| The runner and its external checker (`checked_job.py`) | Every section and free | Let anybody else change a rule or stop a member |

So there are both. The first held for eleven seeds, in which the latest verdict came up to 3.8 s late, with restarts of the whole cluster among the steps. The second reported 3,819 lost frees in its first run, all on one host and in one burst.
The operator had started a second agent there. It was refused, but only after it had opened the domain, and for those milliseconds its housekeeper
ran frees that the checker never heard of. Starting second agents flat out lost 1,628 in 20 s, and none once the refusal came first.

Those frees were sound. But the same moment had a real fault in it: the new replica's constructor marked any change in hand as ended, which is right after
a crash, and could tear a backup that was being listed. A check in the command leaves a race, and does nothing for a program with its own
`Agent`, so that repair has moved to the calls that only a running agent makes.

## The block that a soak leaked

Two early failures of `Pairs.AWriterThatLosesItsLockDoesNoHarm` had also shown one block too many, with no cause found. Reading every late write
of a writer that has lost its turn gave one way to that symptom. A mark of death that lands late kills a version that is in no journal, so nobody unlinks it: a
rule is lost, and its block stays. That is the counter that came round, in [classifier-changes.md](classifier-changes.md). With that fault planted again,
three runs of three lost rules, and two of them showed one extra block for each lost rule. That looked like the answer, but a match of symptoms is no proof, and reading had covered only the table. Many short runs then
reproduced a leak with no planted fault, in the host library; the same entry has its cause. The early failures' output was not kept, so either may have been theirs.
