# A remote client created tables slowly once there were thousands

**Found by** creating 10,000 tables from Python, with 16 threads.

**Symptom.** The server made about 30 tables a second, and had used ten times the root's CPU time. Eight commands on a host made about 90 a second.
Both were measured on four crowded cores. No answer is wrong.

**Cause.** Before it created or deleted a table, the server listed every table twice, in `confirm_unless_busy`, to find the one with that name.
So the time to create many tables grew with the square of their number.

**Fix.** The server looks up the one table by its name. It still lists them all for a table that is placed on other hosts, since only those know its revision.
On four crowded cores, the server's time for each table was 17, 34 and 55 ms in the first three thousands. It is now 6.7 ms in each of four.

**Test.** None times it, since that would not be steady; `bench/placement/many` prints the time. The cases `killed-callers-deletion-*` check the lookup's answers, and `remote_test.py` deletes a table that the server's host lacks.
