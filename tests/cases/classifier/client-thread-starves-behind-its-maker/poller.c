/* A pinned real-time polling thread connects, submits one change without waiting, and polls on for 3 s.
 * With CONTROL it connects before it becomes real-time and pinned. */
#include <gracetree/classifier/cluster.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static _Atomic int answered;
static void done(const gracetree_receipt* receipt, void* context) { answered = 1; }
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}
int main(void) {
  gracetree_rules* rules = getenv("CONTROL") ? gracetree_rules_connect(NULL, NULL, 1000) : NULL;
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  if (sched_setaffinity(0, sizeof core, &core) || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}))
    return 2;
  if (!rules && !(rules = gracetree_rules_connect(NULL, NULL, 1000))) return 2;
  const gracetree_match all = GRACETREE_MATCH_ALL;
  const gracetree_rule_edit edit = {GRACETREE_INSERT, 10, &all};
  gracetree_rules_submit(rules, &edit, 1, NULL, done, NULL);
  const double began = now();
  while (!answered && now() < began + 3) continue;
  printf("%s after %.2f s, with a timeout of 1 s\n", answered ? "a receipt" : "no receipt", now() - began);
  fflush(stdout);
  _exit(!answered);
}
