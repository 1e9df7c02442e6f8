#include <gracetree/classifier/cluster.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  gracetree_rules* rules = gracetree_rules_connect(NULL, getenv("CONTROL") ? "host0" : NULL, 10000);
  rules ? puts("right: it connected") : printf("BUG: it failed at once: %s\n", gracetree_last_error());
  return !rules;
}
