/* The classifier's C calls, from C. */
#include <gracetree/classifier.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition)                                                                   \
  do {                                                                                     \
    if (!(condition)) {                                                                    \
      fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #condition, gracetree_last_error()); \
      exit(1);                                                                             \
    }                                                                                      \
  } while (0)

static gracetree_processor* self;
static gracetree_table* table;

/* The action for a TCP packet to a port, or -1. A burst and a single packet must agree. */
static long action_for(uint16_t port, uint8_t flags) {
  gracetree_packet packets[9];
  const gracetree_rule* answers[9];
  for (int i = 0; i < 9; ++i)
    packets[i] = (gracetree_packet){0x0A000001, 2, 1000, port, 6, flags, (uint8_t)~flags, false};
  gracetree_lock(self);
  gracetree_table_lookup(table, packets, 8, answers);
  gracetree_table_lookup(table, packets + 8, 1, answers + 8);
  for (int i = 0; i < 8; ++i) CHECK(answers[i] == answers[8]);
  const long action = answers[0] != NULL ? (long)answers[0]->action : -1;
  gracetree_unlock(self);
  return action;
}

int main(void) {
  gracetree_domain* domain = gracetree_open(NULL, NULL);
  CHECK(gracetree_table_open(domain) == NULL && strstr(gracetree_last_error(), "no rule table") != NULL);
  table = gracetree_table_create(domain);
  self = gracetree_register(domain, "test");
  gracetree_writer* writer = gracetree_writer_create(table, self);
  CHECK(writer != NULL && action_for(80, 0) == -1);

  gracetree_edit edits[2] = {{.operation = GRACETREE_INSERT, .rule = {.number = 10, .action = 1}},
                             {.operation = GRACETREE_INSERT, .rule = {20, GRACETREE_MATCH_ALL, 2, 0}}};
  CHECK(!gracetree_parse_match("@10.0.0.0/33", &edits[0].rule.match));
  CHECK(gracetree_parse_match("@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF", &edits[0].rule.match));
  edits[0].rule.match.tcp_flags = edits[0].rule.match.tcp_flags_mask = 0x10;
  CHECK(gracetree_writer_apply(writer, edits, 2, NULL).revision == 1);
  CHECK(action_for(80, 0x10) == 1 && action_for(80, 0x02) == 2 && action_for(81, 0x10) == 2);

  edits[0] = (gracetree_edit){GRACETREE_REPLACE, {10, GRACETREE_MATCH_ALL, 7, 0}, GRACETREE_BY_NUMBER, 0};
  const gracetree_result refused = gracetree_writer_apply(writer, edits, 2, NULL);
  CHECK(refused.outcome == GRACETREE_RULE_EXISTS && refused.edit == 1 && action_for(80, 0x10) == 1);
  uint64_t revision = 0;
  CHECK(gracetree_writer_apply(writer, edits, 1, &revision).outcome == GRACETREE_OTHER_REVISION);
  revision = gracetree_table_revision(table);
  CHECK(gracetree_writer_apply(writer, edits, 1, &revision).outcome == GRACETREE_DONE &&
        action_for(80, 0x10) == 7);
  edits[0].operation = (gracetree_operation)257;
  CHECK(gracetree_writer_apply(writer, edits, 1, NULL).status == GRACETREE_INVALID);

  gracetree_lock(self);
  CHECK(gracetree_table_find(table, 10, NULL)->version == 2 && gracetree_table_find(table, 11, NULL) == NULL);
  CHECK(gracetree_table_find(table, 20, &edits[1].rule.match)->action == 2);
  gracetree_unlock(self);

  gracetree_rule policy[2] = {{5, GRACETREE_MATCH_ALL, 9, 0}, {0, GRACETREE_MATCH_ALL, 9, 0}};
  CHECK(gracetree_writer_load(writer, policy, 2, 0, NULL).status == GRACETREE_INVALID &&
        gracetree_table_rules(table) == 2);
  CHECK(gracetree_writer_load(writer, policy, 1, 256, NULL).revision == 3);
  CHECK(gracetree_table_rules(table) == 1 && action_for(80, 0x10) == 9);

  const char* const texts[] = {"insert 2 dst ::2 dport 80,443 action 4 comment web", "replace 2 comment www"};
  CHECK(gracetree_writer_apply_text(writer, texts, 2, NULL).edit == 1 && gracetree_table_rules(table) == 1);
  CHECK(gracetree_writer_apply_text(writer, texts, 1, NULL).outcome == GRACETREE_DONE);
  const uint8_t frame[48] = {0x60, [5] = 8, [6] = 17, [39] = 2, [43] = 80};
  gracetree_wide_packet packets[2] = {GRACETREE_WIDE_PACKET_INIT, GRACETREE_WIDE_PACKET_INIT};
  CHECK(!gracetree_parse_frame(frame, 39, GRACETREE_LINK_RAW_IP, 0, &packets[1]));
  CHECK(gracetree_parse_frame(frame, sizeof frame, GRACETREE_LINK_RAW_IP, 0, &packets[1]));
  const gracetree_rule* answers[2];
  char line[100];
  gracetree_lock(self);
  gracetree_table_lookup_wide(table, packets, 2, answers);
  CHECK(answers[0]->number == 5 && gracetree_format_rule(answers[1], line, sizeof line) < sizeof line);
  gracetree_unlock(self);
  CHECK(strcmp(line, "2 dst ::2/128 dport 80,443 action 4 version 1 comment \"web\"") == 0);

  gracetree_domain* other = gracetree_open(NULL, NULL);
  gracetree_processor* stranger = gracetree_register(other, "stranger");
  CHECK(gracetree_writer_create(table, stranger) == NULL && strstr(gracetree_last_error(), "domain") != NULL);
  gracetree_unregister(stranger);
  gracetree_close(other);

  gracetree_writer_destroy(writer);
  gracetree_unregister(self);
  gracetree_table_close(table);
  gracetree_close(domain);
  return 0;
}
