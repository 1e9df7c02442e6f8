/* The C calls, compiled as C. */
#include <gracetree/classifier/cluster.h>
#include <string.h>

#define CHECK(condition) \
  if (!(condition)) return __LINE__

static void keep(const gracetree_receipt* receipt, void* kept) { *(gracetree_receipt*)kept = *receipt; }

static int edit_and_load(gracetree_rules* rules, const char* rule_file, gracetree_receipt* streamed) {
  const gracetree_match all = GRACETREE_MATCH_ALL;
  const uint32_t action = 7;
  const uint64_t stale = 0;
  const gracetree_rule_edit edits[] = {{GRACETREE_INSERT, 5, &all, &action, 0, 0},
                                       {GRACETREE_ERASE, 6, NULL, NULL, 0, 0}};
  gracetree_receipt receipt = gracetree_rules_change(rules, edits, 2, NULL);
  CHECK(receipt.rejection == GRACETREE_REJECTED_ABSENT && receipt.edit == 1);
  CHECK(strstr(gracetree_last_error(), "no such rule") != NULL);
  gracetree_rules_submit(rules, edits, 1, NULL, keep, streamed);
  CHECK(gracetree_rules_load(rules, rule_file, 0, &stale).rejection == GRACETREE_REJECTED_OTHER_REVISION);
  CHECK(streamed->effect == GRACETREE_CHANGE_APPLIED && streamed->revision == 1);
  CHECK(gracetree_rules_load(rules, "", 0, NULL).effect == GRACETREE_CHANGE_REFUSED);
  CHECK(gracetree_rules_load(rules, rule_file, 256, NULL).revision == 2);
  receipt = gracetree_rules_roll_back(rules, NULL);
  CHECK(receipt.effect == GRACETREE_CHANGE_APPLIED && receipt.revision == 3 && receipt.discarded == 0);
  CHECK(gracetree_rules_wait_in_force(rules, receipt.position));
  const char* const texts[] = {"insert 9 dst 2001:db8::/32 dport 1,3", "delete 9", "insert 9 dport 70000"};
  receipt = gracetree_rules_change_text(rules, texts, 3, NULL);
  CHECK(receipt.rejection == GRACETREE_REJECTED_MALFORMED && receipt.edit == 2);
  CHECK(gracetree_rules_change_text(rules, texts, 2, NULL).revision == 4);
  const gracetree_rule_edit erase = {GRACETREE_ERASE, 9, NULL, NULL, 0, 0};
  CHECK(gracetree_rules_change_if_unchanged(rules, &erase, 1, 3).rejection == GRACETREE_REJECTED_CHANGED);
  CHECK(gracetree_rules_change_if_unchanged(rules, &erase, 1, 4).rejection == GRACETREE_REJECTED_ABSENT);
  CHECK(strstr(gracetree_rules_domain(rules), "host0") != NULL);
  return 0;
}

static void count_table(const char* name, void* count) { *(size_t*)count += strlen(name); }

static void add_counter(uint32_t number, uint64_t packets, uint64_t bytes, void* sum) {
  *(uint64_t*)sum += number * packets * bytes;
}

static bool check_change(const gracetree_watched_change* change, void* right) {
  if (change == NULL) return true;
  *(bool*)right = change->revision == 1 && change->count == 1 &&
                  strcmp(change->author, "detector@host0") == 0 &&
                  strcmp(change->edits[0], "insert 3 any counter") == 0;
  return false;
}

static int count_and_watch(gracetree_rules* rules, gracetree_rules* named) {
  const char* const text = "insert 3 any counter";
  CHECK(gracetree_rules_change_text(named, &text, 1, NULL).revision == 1);
  CHECK(gracetree_rules_set_quota(rules, "ddos", 100).rejection == GRACETREE_REJECTED_OVER_QUOTA);
  CHECK(gracetree_rules_set_quota(rules, "ddos", 3000).effect == GRACETREE_CHANGE_APPLIED);
  gracetree_domain* domain = gracetree_open(gracetree_rules_domain(named), NULL);
  gracetree_processor* self = gracetree_register(domain, "forwarder");
  gracetree_table* table = gracetree_table_open_named(domain, "ddos");
  CHECK(table != NULL && gracetree_table_open_named(domain, "other") == NULL);
  const uint32_t length = 100;
  gracetree_lock(self);
  const gracetree_rule* answer = gracetree_table_find(table, 3, NULL);
  gracetree_table_count(table, &answer, &length, 1);
  gracetree_unlock(self);
  uint64_t sum = 0;
  CHECK(gracetree_rules_counters(named, add_counter, NULL, &sum) && sum == 300);
  bool right = false;
  CHECK(gracetree_rules_watch(named, 0, check_change, &right) && right);
  size_t letters = 0;
  CHECK(gracetree_rules_tables(rules, count_table, &letters) && letters == 8);
  CHECK(gracetree_rules_delete_table(rules, "ddos").effect == GRACETREE_CHANGE_APPLIED &&
        !gracetree_table_exists(table));
  CHECK(gracetree_rules_change_text(named, &text, 1, NULL).rejection == GRACETREE_REJECTED_NO_TABLE);
  gracetree_table_close(table);
  gracetree_unregister(self);
  gracetree_close(domain);
  return 0;
}

static int use_a_table(gracetree_rules* rules, const char* cluster_file) {
  CHECK(gracetree_rules_connect_table(cluster_file, NULL, 0, "ddos", NULL) == NULL);
  CHECK(gracetree_rules_create_table(rules, "ddos").effect == GRACETREE_CHANGE_APPLIED);
  gracetree_rules* named = gracetree_rules_connect_table(cluster_file, NULL, 0, "ddos", "detector");
  CHECK(named != NULL);
  const int line = count_and_watch(rules, named);
  gracetree_rules_close(named);
  return line;
}

/* Gives the line of the first check that fails, or 0. */
int run_c_calls(const char* cluster_file, const char* rule_file) {
  CHECK(gracetree_rules_connect(cluster_file, "nobody", 0) == NULL);
  gracetree_rules* rules = gracetree_rules_connect(cluster_file, NULL, 0);
  CHECK(rules != NULL);
  gracetree_receipt streamed = {GRACETREE_CHANGE_UNKNOWN, GRACETREE_NOT_REJECTED, 0, 0, 0, 0};
  int line = edit_and_load(rules, rule_file, &streamed);
  if (line == 0) line = use_a_table(rules, cluster_file);
  gracetree_rules_close(rules);
  return line;
}
