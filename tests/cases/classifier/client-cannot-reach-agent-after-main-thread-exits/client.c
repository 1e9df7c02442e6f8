// A controller whose main thread starts a worker, and with the argument 1 then ends with pthread_exit().
// Each line of input, "load" or "change", is one call.
#include <gracetree/classifier/cluster.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static void* work(void* rules) {
  char step[64];
  const uint32_t action = 1;
  while (fgets(step, sizeof step, stdin)) {
    const gracetree_rule_edit edit = {GRACETREE_REPLACE, 1, NULL, &action, 0, 0};
    const gracetree_receipt receipt = step[0] == 'l' ? gracetree_rules_load(rules, "policy", 0, NULL)
                                                     : gracetree_rules_change(rules, &edit, 1, NULL);
    printf("%s\n", receipt.effect == GRACETREE_CHANGE_APPLIED ? "applied" : gracetree_last_error());
    fflush(stdout);
  }
  exit(0);
}

int main(int count, char** words) {
  pthread_t worker;
  gracetree_rules* rules = gracetree_rules_connect(NULL, "host0", 10000);
  if (count != 2 || !rules || pthread_create(&worker, NULL, work, rules) != 0) return 2;
  if (words[1][0] == '1') pthread_exit(NULL);
  return pthread_join(worker, NULL);
}
