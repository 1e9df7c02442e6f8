/* load FILE */
#include <gracetree/classifier/cluster.h>
#include <stdio.h>

int main(int count, char** words) {
  gracetree_rules* const rules = gracetree_rules_connect(NULL, "host0", 30000);
  if (count != 2 || rules == NULL) return 2;
  const bool applied = gracetree_rules_load(rules, words[1], 0, NULL).effect == GRACETREE_CHANGE_APPLIED;
  puts(applied ? "applied" : gracetree_last_error());
  gracetree_rules_close(rules);
  return 0;
}
