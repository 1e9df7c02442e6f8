# An option with no value took the next option for it

**Found by** a tester of the clients and connectors.

**Symptom.** With `USER` unset, `rules load --author="$USER" --dry-run` made the load. `--if-revision` and `--table` were lost in the same way.

**Cause.** CLI11 gives an option the next word whatever it is, also after `--name=`.

**Fix.** In every command, `--name=` has an empty value, and a value that begins with `--` is refused.

**Test.** The case of this name, which failed before.

**Cost.** An option's value cannot begin with `--`.
