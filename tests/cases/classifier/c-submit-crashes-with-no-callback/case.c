/* As in C++, a change needs no callback. A name that is NULL is refused. */
#include <gracetree/classifier/cluster.h>
#include <stdio.h>

static bool is(gracetree_receipt receipt, gracetree_rejection expected) {
  printf("effect %d, rejection %d: %s\n", receipt.effect, receipt.rejection, gracetree_last_error());
  return receipt.rejection == expected;
}

int main(void) {
  const char* edit = "insert 1 any";
  gracetree_rules* rules = gracetree_rules_connect(NULL, NULL, 60000);
  if (rules == NULL) return puts(gracetree_last_error()), 2;
  gracetree_rules_submit_text(rules, &edit, 1, NULL, NULL, NULL);
  gracetree_rules_submit(rules, NULL, 0, NULL, NULL, NULL);
  const bool right = is(gracetree_rules_change_text(rules, &edit, 1, NULL), GRACETREE_REJECTED_EXISTS) &&
                     is(gracetree_rules_create_table(rules, NULL), GRACETREE_REJECTED_MALFORMED) &&
                     is(gracetree_rules_delete_table(rules, NULL), GRACETREE_REJECTED_MALFORMED) &&
                     is(gracetree_rules_load(rules, NULL, 0, NULL), GRACETREE_REJECTED_MALFORMED);
  gracetree_rules_close(rules);
  return !right;
}
