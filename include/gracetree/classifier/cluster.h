/* Changing the rules of a running cluster from C99 or later. Each call follows the rules of its namesake in
 * <gracetree/classifier/cluster.hpp>. See docs/guide/rules.md. */
#ifndef GRACETREE_CLASSIFIER_CLUSTER_H
#define GRACETREE_CLASSIFIER_CLUSTER_H

#include "gracetree/classifier.h"

#ifdef __cplusplus
extern "C" {
#endif

/* A connection to one host's agent on this machine. Any number of threads may share it. */
typedef struct gracetree_rules gracetree_rules;

/* Waits until the host has joined; gives NULL if it has not in time. NULL stands for the cluster file that
 * `gracetree up` writes and for the first host that runs here, and a timeout of 0 for 10 s. */
gracetree_rules* gracetree_rules_connect(const char* cluster_file, const char* host, uint32_t timeout_ms);
/* The same for any table. `author` is whom watchers see, and may be NULL. */
gracetree_rules* gracetree_rules_connect_table(const char* cluster_file, const char* host,
                                               uint32_t timeout_ms, const char* table, const char* author);
/* Changes that have no receipt yet get GRACETREE_CHANGE_UNKNOWN. */
void gracetree_rules_close(gracetree_rules* rules);
/* The name of the host's domain, for gracetree_open(). It lasts as long as `rules`. */
const char* gracetree_rules_domain(const gracetree_rules* rules);

/* An edit that names its rule by number. A field left zero is taken from the rule that it replaces. */
typedef struct gracetree_rule_edit {
  gracetree_operation operation;
  uint32_t number;
  const gracetree_match* match;
  const uint32_t* action;
  uint32_t version; /* 0 for the next */
  uint32_t bytes;
} gracetree_rule_edit;

typedef enum gracetree_effect {
  GRACETREE_CHANGE_APPLIED,
  GRACETREE_CHANGE_REFUSED, /* it had no effect, and never will */
  GRACETREE_CHANGE_UNKNOWN  /* it takes effect once or not at all */
} gracetree_effect;

typedef enum gracetree_rejection {
  GRACETREE_NOT_REJECTED, /* a refused change was not judged, and may succeed later */
  GRACETREE_REJECTED_MALFORMED,
  GRACETREE_REJECTED_EXISTS,
  GRACETREE_REJECTED_ABSENT,
  GRACETREE_REJECTED_AMBIGUOUS,
  GRACETREE_REJECTED_NO_ROOM,
  GRACETREE_REJECTED_OTHER_REVISION,
  GRACETREE_REJECTED_OVERTAKEN,
  GRACETREE_REJECTED_OUTGROWN,
  GRACETREE_REJECTED_NO_TABLE,
  GRACETREE_REJECTED_TABLE_EXISTS,
  GRACETREE_REJECTED_TOO_MANY_TABLES,
  GRACETREE_REJECTED_TOO_MANY_COUNTERS,
  GRACETREE_REJECTED_SESSION_ENDED, /* this client has an outdated table, so connect again */
  GRACETREE_REJECTED_CHANGED,
  GRACETREE_REJECTED_TOO_OLD,
  GRACETREE_REJECTED_OVER_QUOTA,
  GRACETREE_REJECTED_NO_SET = 32
} gracetree_rejection;

/* Unless the change was applied, gracetree_last_error() has the cause, on the thread that gets the receipt.
 */
typedef struct gracetree_receipt {
  gracetree_effect effect;
  gracetree_rejection rejection;
  uint32_t edit;      /* the place in the change of the edit that failed */
  uint64_t revision;  /* the table's, after the change or at its rejection */
  uint64_t position;  /* for gracetree_rules_wait_in_force() */
  uint64_t discarded; /* by a rollback */
} gracetree_receipt;

/* In these calls, the table must be at `if_revision` unless that is NULL. A busy processor must go idle
 * before any that waits. */

/* Makes up to 100,000 edits as one change, and waits for the receipt. */
gracetree_receipt gracetree_rules_change(gracetree_rules* rules, const gracetree_rule_edit* edits,
                                         size_t count, const uint64_t* if_revision);
/* The same, without waiting. `done` runs once, on the connection's thread or inside the call, and must make
 * no call that waits. */
void gracetree_rules_submit(gracetree_rules* rules, const gracetree_rule_edit* edits, size_t count,
                            const uint64_t* if_revision,
                            void (*done)(const gracetree_receipt*, void* context), void* context);
/* As gracetree_rules_change(), but refused if a change after `revision` has touched any of the edits' rules.
 */
gracetree_receipt gracetree_rules_change_if_unchanged(gracetree_rules* rules,
                                                      const gracetree_rule_edit* edits, size_t count,
                                                      uint64_t revision);
/* These two take edits as text, such as "insert 7 dst 2001:db8::/48 sport 53,123 action 0" or
 * "delete 7 if-unchanged-since 41". */
gracetree_receipt gracetree_rules_change_text(gracetree_rules* rules, const char* const* edits, size_t count,
                                              const uint64_t* if_revision);
void gracetree_rules_submit_text(gracetree_rules* rules, const char* const* edits, size_t count,
                                 const uint64_t* if_revision,
                                 void (*done)(const gracetree_receipt*, void* context), void* context);
/* Makes the table hold exactly the rules of a rule file, in blocks of `bytes` (0 for 64). It
 * refuses a file that would leave no rule. */
gracetree_receipt gracetree_rules_load(gracetree_rules* rules, const char* file, uint32_t bytes,
                                       const uint64_t* if_revision);
/* These two return to the table from before the last load. The first is refused if that would leave no rule.
 */
gracetree_receipt gracetree_rules_roll_back(gracetree_rules* rules, const uint64_t* if_revision);
gracetree_receipt gracetree_rules_roll_back_allow_empty(gracetree_rules* rules, const uint64_t* if_revision);

gracetree_receipt gracetree_rules_create_table(gracetree_rules* rules, const char* name);
/* Limits a table's size to `bytes`. UINT64_MAX removes the limit. */
gracetree_receipt gracetree_rules_set_quota(gracetree_rules* rules, const char* name, uint64_t bytes);
gracetree_receipt gracetree_rules_delete_table(gracetree_rules* rules, const char* name);

/* The next three call back on the caller's thread, with data that is good until the callback returns. They
 * give false on failure; see gracetree_last_error(). */

/* This host's tables, `main` first. */
bool gracetree_rules_tables(gracetree_rules* rules, void (*table)(const char* name, void* context),
                            void* context);

/* Gives each counter's sum over the hosts, and then, unless `missing_host` is NULL, those that did not
 * answer. */
bool gracetree_rules_counters(gracetree_rules* rules,
                              void (*rule)(uint32_t number, uint64_t packets, uint64_t bytes, void* context),
                              void (*missing_host)(const char* name, void* context), void* context);

typedef enum gracetree_change_kind {
  GRACETREE_EDITS,
  GRACETREE_EXPIRY,
  GRACETREE_LOAD,
  GRACETREE_ROLLBACK
} gracetree_change_kind;

typedef struct gracetree_watched_change {
  uint64_t revision;
  gracetree_change_kind kind;
  int64_t time_ms; /* since 1970, by the root's clock */
  const char* author;
  const char* const* edits; /* as gracetree_rules_change_text() takes them */
  size_t count;
} gracetree_watched_change;

/* Gives each change after `revision`, in order, and NULL whenever none has come for 100 ms, until `visit`
 * returns false. It fails if the host no longer has the next change. */
bool gracetree_rules_watch(gracetree_rules* rules, uint64_t revision,
                           bool (*visit)(const gracetree_watched_change* change, void* context),
                           void* context);

/* Whether, within the connection's timeout, no reader on any host can still hold what the change replaced. */
bool gracetree_rules_wait_in_force(gracetree_rules* rules, uint64_t position);
/* The same, but for the hosts that are silent, stalled or late. Before it returns true, it gives
 * their names to `left_out`, unless that is NULL. It always waits for this host and for most hosts. */
bool gracetree_rules_wait_healthy(gracetree_rules* rules, uint64_t position,
                                  void (*left_out)(const char* host, void* context), void* context);
/* The same, but it leaves no host out before `allowance_ms` has passed, unless the root names it as behind.
 */
bool gracetree_rules_wait_healthy_allowing(gracetree_rules* rules, uint64_t position, uint32_t allowance_ms,
                                           void (*left_out)(const char* host, void* context), void* context);

#ifdef __cplusplus
}
#endif

#endif
