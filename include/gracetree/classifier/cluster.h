/* These calls change the rules of a running cluster, from C99 or later. Each follows the rules of the C++
 * call with the same name, in <gracetree/classifier/cluster.hpp>. See docs/guide/rules.md. */
#ifndef GRACETREE_CLASSIFIER_CLUSTER_H
#define GRACETREE_CLASSIFIER_CLUSTER_H

#include "gracetree/classifier.h"

#ifdef __cplusplus
extern "C" {
#endif

/* This is a connection to the agent of one host on this machine. Any number of threads may share it. */
typedef struct gracetree_rules gracetree_rules;

/* Connects, and waits until the host has joined its cluster. It returns NULL if the host has not joined in
 * time. A NULL `cluster_file` stands for the file that `gracetree up` writes, a NULL `host` for the first
 * host that runs here, and a timeout of 0 for 10 s. */
gracetree_rules* gracetree_rules_connect(const char* cluster_file, const char* host, uint32_t timeout_ms);
/* Works like gracetree_rules_connect(), for the table with this name. Watchers see `author` with each change.
 * It may be NULL. */
gracetree_rules* gracetree_rules_connect_table(const char* cluster_file, const char* host,
                                               uint32_t timeout_ms, const char* table, const char* author);
/* Closes the connection. Changes that have no receipt yet get GRACETREE_CHANGE_UNKNOWN. */
void gracetree_rules_close(gracetree_rules* rules);
/* Returns the name of the host's domain, for gracetree_open(). The text is valid as long as `rules` is. */
const char* gracetree_rules_domain(const gracetree_rules* rules);

/* An edit identifies its rule by number. A field that is left zero is taken from the rule that the edit
 * replaces. */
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

/* A receipt says what became of a change. Unless the change was applied, gracetree_last_error() gives the
 * cause, on the thread that gets the receipt. */
typedef struct gracetree_receipt {
  gracetree_effect effect;
  gracetree_rejection rejection;
  uint32_t edit;      /* the place in the change of the edit that failed */
  uint64_t revision;  /* the table's, after the change or at its rejection */
  uint64_t position;  /* for gracetree_rules_wait_in_force() */
  uint64_t discarded; /* how many changes a rollback discarded */
} gracetree_receipt;

/* In the calls below, a change is refused if `if_revision` is not NULL and the table is at another revision.
 * A busy processor must go idle before any call that waits. */

/* Makes up to 100,000 edits as one change, and waits for the receipt. */
gracetree_receipt gracetree_rules_change(gracetree_rules* rules, const gracetree_rule_edit* edits,
                                         size_t count, const uint64_t* if_revision);
/* Works like gracetree_rules_change(), but does not wait. `done` runs once, either on the connection's thread
 * or inside this call. It must not make a call that waits. */
void gracetree_rules_submit(gracetree_rules* rules, const gracetree_rule_edit* edits, size_t count,
                            const uint64_t* if_revision,
                            void (*done)(const gracetree_receipt*, void* context), void* context);
/* Works like gracetree_rules_change(), but is refused if a change after `revision` has touched any of the
 * edits' rules. */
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
/* Makes the table hold exactly the rules of a rule file. Each rule gets a block of `bytes`, where 0 stands
 * for 64. A file that would leave the table with no rule is refused. */
gracetree_receipt gracetree_rules_load(gracetree_rules* rules, const char* file, uint32_t bytes,
                                       const uint64_t* if_revision);
/* These two bring back the table as it was before the last load. The first is refused if that would leave the
 * table with no rule. */
gracetree_receipt gracetree_rules_roll_back(gracetree_rules* rules, const uint64_t* if_revision);
gracetree_receipt gracetree_rules_roll_back_allow_empty(gracetree_rules* rules, const uint64_t* if_revision);

gracetree_receipt gracetree_rules_create_table(gracetree_rules* rules, const char* name);
/* Limits a table's size to `bytes`. UINT64_MAX removes the limit. */
gracetree_receipt gracetree_rules_set_quota(gracetree_rules* rules, const char* name, uint64_t bytes);
gracetree_receipt gracetree_rules_delete_table(gracetree_rules* rules, const char* name);

/* The next three calls run their callbacks on the caller's thread, with data that is valid until the callback
 * returns. They return false on failure, and gracetree_last_error() then gives the cause. */

/* Calls `table` with the name of each of this host's tables, beginning with `main`. */
bool gracetree_rules_tables(gracetree_rules* rules, void (*table)(const char* name, void* context),
                            void* context);

/* Calls `rule` with each counter's sum over the hosts. Unless `missing_host` is NULL, it then calls that for
 * each host that did not answer. */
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

/* Calls `visit` for each change after `revision`, in order, until `visit` returns false. Whenever no change
 * has come for 100 ms, it calls `visit` with NULL. It fails if the host no longer has the next change. */
bool gracetree_rules_watch(gracetree_rules* rules, uint64_t revision,
                           bool (*visit)(const gracetree_watched_change* change, void* context),
                           void* context);

/* Waits until no reader on any host can still hold what the change replaced. It returns false if the
 * connection's timeout passes first. */
bool gracetree_rules_wait_in_force(gracetree_rules* rules, uint64_t position);
/* Works like gracetree_rules_wait_in_force(), but leaves out hosts that are silent, stalled or late. It
 * always waits for this host and for most hosts. Before it returns true, it calls `left_out` for each host
 * that it left out, unless that is NULL. */
bool gracetree_rules_wait_healthy(gracetree_rules* rules, uint64_t position,
                                  void (*left_out)(const char* host, void* context), void* context);
/* Works like gracetree_rules_wait_healthy(), but leaves out no host before `allowance_ms` has passed, unless
 * the root reports that host as behind. */
bool gracetree_rules_wait_healthy_allowing(gracetree_rules* rules, uint64_t position, uint32_t allowance_ms,
                                           void (*left_out)(const char* host, void* context), void* context);

#ifdef __cplusplus
}
#endif

#endif
