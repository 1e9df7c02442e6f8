/* One thread submits changes without waiting, and then rolls back through the same connection. */
#include <gracetree/classifier/cluster.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static _Atomic long answered, applied;
static _Atomic uint64_t last;
static void done(const gracetree_receipt* receipt, void* context) {
  if (receipt->effect == GRACETREE_CHANGE_APPLIED) ++applied, last = receipt->revision;
  ++answered;
}
int main(int count, char** words) {
  const long changes = atol(words[1]), size = atol(words[2]);
  gracetree_rules* rules = gracetree_rules_connect(NULL, NULL, 0);
  if (!rules || gracetree_rules_load(rules, "old.rules", 0, NULL).effect ||
      gracetree_rules_load(rules, "new.rules", 0, NULL).effect)
    return 2;
  static gracetree_rule_edit edits[4096];
  const uint32_t action = 666;
  for (int i = 0; i < size; ++i)
    edits[i] = (gracetree_rule_edit){GRACETREE_REPLACE, 1 + i % 100, NULL, &action};
  for (long i = 0; i < changes; ++i) gracetree_rules_submit(rules, edits, size, NULL, done, NULL);
  while (getenv("CONTROL") && answered < changes) usleep(1000);
  const gracetree_receipt back = gracetree_rules_roll_back(rules, NULL);
  if (back.effect != GRACETREE_CHANGE_APPLIED) return puts(gracetree_last_error()), 2;
  while (answered < changes) usleep(1000);
  printf(
      "%ld of %ld changes were applied, the last at revision %lu; the rollback after them has revision %lu, "
      "and discarded %lu\n",
      applied, changes, last, back.revision, back.discarded);
  return last > back.revision;
}
