# A thread that called `exec` held every free, after `closefrom` in another pid namespace

**Found by** a reader of the manual, where one page said that a dead thread holds nothing up and another gave this exception.

**Symptom.** No grace period ended, if every housekeeper was in another pid namespace and its program had closed the domain's descriptor.

**Cause.** The only proof of that death is the process's lock, and asking about it takes a descriptor.

**Fix.** Such a handle opens the file by its path for each question, and uses it only if it is the same file.

**Test.** `tests/cases/host/exec-holds-frees-after-closefrom`.

**Cost.** A few more system calls for each question, in such a handle only. If the path no longer leads to the file either, as after `chroot`, the
proof is still lacking: that is the open case `exec-holds-frees-after-closefrom-and-chroot`. A descriptor that the program cannot close
must lie in a thread's private table. The housekeeper cannot have one, since it runs `on_free`, so each handle would need another thread, and each
question a wait for it. That was not built.
