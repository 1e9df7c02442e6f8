/* edit [plain]: changes rule 1 in ways that the C client accepts. */
#include <gracetree/classifier/cluster.h>
#include <stddef.h>

int main(int count, char** words) {
  (void)words;
  const uint32_t action = 7;
  const uint32_t* const plain = count > 1 ? &action : NULL;
  const gracetree_rule_edit edits[] = {
      {.operation = GRACETREE_REPLACE, .number = 1, .action = plain, .bytes = 256},
      {.operation = GRACETREE_REPLACE, .number = 1, .action = plain, .version = 9},
      {.operation = GRACETREE_ERASE, .number = 2, .action = plain != NULL ? NULL : &action}};
  gracetree_rules* const rules = gracetree_rules_connect(NULL, "host0", 30000);
  if (rules == NULL) return 2;
  for (size_t i = 0; i < sizeof edits / sizeof *edits; ++i) gracetree_rules_change(rules, &edits[i], 1, NULL);
  gracetree_rules_close(rules);
  return 0;
}
