# Settings in the log

**Problem** Each member read the caps and the tree's shape from its own file. Changing one meant restarting every agent, and nothing noticed
files that differed. `reclaim` has to change while writers are refused, and every host must agree on where in the log it did.

| Option | Why or why not |
|---|---|
| Each new root logs its own file | Editing and restarting would go on working. But one stale file would switch `reclaim` at a takeover, which is a timeout choosing the promise |
| A struct with a field for each setting | An earlier release drops unknown fields when it stores the ledger again |
| **A map from the file's names to numbers, logged by the first root and then only on request** | Unknown names survive. One list of keys serves the file, the command and the checks |

A `Set` names the number of sets before it, so a late repeat does nothing. It carries all the settings, so two operators cannot each
pass the check that `checkpoint_bytes` is at most half of `log_limit_bytes` and together break it. It is a control, which no cap refuses.

The cost is that editing the file no longer changes these keys. Four cases did that, and now run `settings set`.
