/* Sends a cluster an edit whose operation is no gracetree_operation: 260, or in the control 200. */
#include <gracetree/classifier/cluster.h>
#include <stdio.h>

int main(int count, char** arguments) {
  const gracetree_match match = GRACETREE_MATCH_ALL;
  const uint32_t action = 7;
  const int number = arguments[1][0] == '1' ? 200 : 260;
  const gracetree_rule_edit insert = {GRACETREE_INSERT, 1, &match, &action, 0, 0};
  const gracetree_rule_edit bad = {(gracetree_operation)number, 1, NULL, NULL, 0, 0};
  gracetree_rules* rules = gracetree_rules_connect(NULL, NULL, 0);
  if (rules == NULL || gracetree_rules_change(rules, &insert, 1, NULL).effect != GRACETREE_CHANGE_APPLIED)
    return 2;
  const bool applied = gracetree_rules_change(rules, &bad, 1, NULL).effect == GRACETREE_CHANGE_APPLIED;
  const bool gone = gracetree_rules_change(rules, &insert, 1, NULL).effect == GRACETREE_CHANGE_APPLIED;
  printf("operation %d was %s, and the rule was %s\n", number, applied ? "applied" : "refused",
         gone ? "erased" : "kept");
  gracetree_rules_close(rules);
  return applied || gone;
}
