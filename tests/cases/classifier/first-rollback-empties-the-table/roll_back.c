/* Rolls the table `ddos` back. With an argument, it may be left empty. */
#include <gracetree/classifier/cluster.h>
#include <stddef.h>

int main(int count, char** words) {
  (void)words;
  gracetree_rules* const rules = gracetree_rules_connect_table(NULL, NULL, 60000, "ddos", NULL);
  if (rules == NULL) return 2;
  const gracetree_receipt receipt =
      count > 1 ? gracetree_rules_roll_back_allow_empty(rules, NULL) : gracetree_rules_roll_back(rules, NULL);
  gracetree_rules_close(rules);
  return receipt.effect != GRACETREE_CHANGE_APPLIED;
}
