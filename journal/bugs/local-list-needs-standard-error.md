# `rules list --local 2>&-` printed no rules

**Cause.** The command's note on standard error threw when it could not be written. Worse, the next file that any command opened took the closed descriptor, so a
message could be written into it.

**Fix.** The program opens `/dev/null` in the place of each closed stream before anything else. Reading a closed input and writing a closed output still fail.
The notes of `rules` and `classify` are written in a way that cannot fail the command.

**Test.** `RulesCommand.ListsWithNowhereToWriteItsMessages`.

**Cost.** Three system calls at each start.
