# After `closefrom()`, the library could close a file of the program

**Found by** a reader of the host library's code.

**Symptom.** A program had closed the domain's descriptor. Later it closed its descriptors again and opened a file, which the library then closed.

**Cause.** Such a handle opens the segment again for each question about a lock. It took whatever file it then found under that number for its own.

**First fix.** It closed the descriptor only if that was still the segment. Linux cannot check and close in one call, so a program that reused the number between the two still lost its file.

**Fix.** The handle's sentinel thread keeps the segment open in a table of descriptors of its own, and answers the question. No descriptor of the program's table is opened or closed.

**Test.** `tests/cases/host/question-closes-the-programs-descriptor`, which reuses the number between the check and the `close`.

**Cost.** Each question of such a handle wakes that thread and waits for it.
