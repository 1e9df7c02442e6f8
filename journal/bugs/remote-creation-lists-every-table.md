# A remote client creates tables slowly once there are thousands

**Found by** creating 10,000 tables from Python, with 16 threads.

**Symptom.** The server made about 30 tables a second, and had used ten times the root's CPU time. Eight commands on a host made about 90 a second.
Both were measured on four crowded cores. No answer is wrong.

**Cause.** Before it creates or deletes a table, the server lists every table twice, in `confirm_unless_busy`, to find the one with that name.
So the time to create many tables grows with the square of their number.

**Not fixed,** since it was found late. The server should look up the one table by its name. There is no case, because only a timed test would show it.
`bench/placement/many` prints the time.
