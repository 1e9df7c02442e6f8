# A thread that called `exec` held every free, after `closefrom` in another pid namespace

**Found by** a reader of the manual, where one page said that a dead thread holds nothing up and another gave this exception.

**Symptom.** No grace period ended, if every housekeeper was in another pid namespace and its program had closed the domain's descriptor.

**Cause.** The only proof of that death is the process's lock, and asking about it takes a descriptor.

**First fix.** Such a handle opened the file by its path for each question. After `chroot` the proof was still lacking.

**Fix.** The handle's sentinel thread [keeps a descriptor](question-closes-the-programs-descriptor.md) that the program cannot close.

**Test.** `tests/cases/host/exec-holds-frees-after-closefrom` and `exec-holds-frees-after-closefrom-and-chroot`.

**Cost.** Each question of such a handle wakes that thread and waits for it.
