/* Keeps 64 changes in flight by submitting the next from `done`, as the header allows, and then closes. */
#include <gracetree/classifier/cluster.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static gracetree_rules* rules;
static _Atomic long submitted, answered;
static _Atomic int stop;
static void submit(void);
static void done(const gracetree_receipt* receipt, void* context) {
  ++answered;
  if (!stop && submitted < 1000000) submit();
}
static void submit(void) {
  uint32_t action = ++submitted;
  gracetree_rule_edit edit = {GRACETREE_REPLACE, 10, NULL, &action};
  gracetree_rules_submit(rules, &edit, 1, NULL, done, NULL);
}
int main(void) {
  if (!(rules = gracetree_rules_connect(NULL, NULL, 0))) return 2;
  for (int i = 0; i < 64; ++i) submit();
  usleep(200000);
  stop = getenv("CONTROL") != NULL;
  usleep(stop ? 1000 : 0);
  gracetree_rules_close(rules);
  printf("%ld submitted, %ld answered\n", submitted, answered);
  return submitted != answered;
}
