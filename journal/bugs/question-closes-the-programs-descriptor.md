# After `closefrom()`, the library could close a file of the program

**Found by** a reader of the host library's code.

**Symptom.** A program had closed the domain's descriptor. Later it closed its descriptors again and opened a file, which the library then closed.

**Cause.** Such a handle opens the segment again for each question about a lock. It took whatever file it then found under that number for its own.

**Fix.** It looks at the path before it opens it, and closes the descriptor only if that is still the segment.

**Test.** `tests/cases/host/question-closes-the-programs-descriptor`.

**On the way.** Linux cannot check and close a descriptor in one call, so a program that closes and reuses the number between those two calls still
loses its file. Ruling that out would take a thread with its own table of descriptors for each question; it was not built.

**Cost.** One descriptor is left open if the segment's name passes to another file between the look and the opening.
