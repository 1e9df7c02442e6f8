/* The classifier's C interface, for C99 or later. Each call follows the rules of its namesake in
 * <gracetree/classifier.hpp>. See docs/reference/classifier.md.
 *
 *   gracetree_table* table = gracetree_table_open(domain);
 *   gracetree_lock(self);
 *   gracetree_table_lookup(table, packets, count, answers);
 *   gracetree_unlock(self);
 *
 * Its limits and costs are those of the C++ calls. */
#ifndef GRACETREE_CLASSIFIER_H
#define GRACETREE_CLASSIFIER_H

#include "gracetree/gracetree.h"

#ifdef __cplusplus
extern "C" {
#endif

/* An IPv4 5-tuple in host byte order. With both flag fields 0, no rule's flags are held against it. */
typedef struct __attribute__((aligned(8), may_alias)) gracetree_packet {
  uint32_t source;
  uint32_t destination;
  uint16_t source_port;
  uint16_t destination_port;
  uint8_t protocol;
  uint8_t tcp_flags_set;   /* byte 13 of the TCP header, or the type of an ICMP packet */
  uint8_t tcp_flags_clear; /* and its complement */
  bool later_fragment;     /* then it matches only rules that ask for no ports and no flags */
} gracetree_packet;

/* An IPv6 address as two numbers: 2001:db8::1 is {0x20010DB800000000, 1}. */
typedef struct gracetree_address {
  uint64_t high, low;
} gracetree_address;

enum { GRACETREE_IPV4 = 1, GRACETREE_IPV6 = 2, GRACETREE_UNSTATED = -1 };

/* All that a rule can ask of an IPv4 or IPv6 packet. */
typedef struct __attribute__((may_alias)) gracetree_wide_packet {
  gracetree_packet basic; /* for IPv6, its two addresses are not read */
  gracetree_address source6, destination6;
  int32_t length, interface; /* these four may be GRACETREE_UNSTATED */
  int16_t dscp, icmp_code;
  uint8_t family;
  bool first_fragment;
  bool cut_short; /* no later fragment, yet it ends before its ports, flags or ICMP code: a filter drops it */
  bool rewrites_flags; /* an IPv4 fragment of TCP at offset 8: a filter drops it too */
} gracetree_wide_packet;

/* An initializer for an IPv4 packet that states nothing more. */
#define GRACETREE_WIDE_PACKET_INIT \
  { {0, 0, 0, 0, 0, 0, 0, false}, {0, 0}, {0, 0}, -1, -1, -1, -1, GRACETREE_IPV4, false, false }

typedef enum gracetree_link { GRACETREE_LINK_ETHERNET, GRACETREE_LINK_RAW_IP } gracetree_link;

/* Fills in all but the interface. False unless the frame holds whole IPv4 or IPv6 headers. `bytes_on_wire` is
 * the frame's length if only its first `bytes` are given, or else 0. */
bool gracetree_parse_frame(const void* frame, size_t bytes, gracetree_link link, size_t bytes_on_wire,
                           gracetree_wide_packet* packet);

/* A set of IPv4 packets. Port ranges include both ends. A rule that asks for more, such as IPv6 or a list of
 * ports, is given as text. Its match then has a source_length of 255, and is only a name. */
typedef struct __attribute__((may_alias)) gracetree_match {
  uint32_t source;
  uint32_t destination;
  uint16_t source_port_low, source_port_high;
  uint16_t destination_port_low, destination_port_high;
  uint8_t source_length, destination_length;
  uint8_t protocol, protocol_mask;
  uint8_t tcp_flags, tcp_flags_mask;
  uint8_t icmp_code, icmp_code_mask; /* only for protocol 1, whose flags are the type */
} gracetree_match;

/* An initializer for the match that holds every IPv4 packet. */
#define GRACETREE_MATCH_ALL \
  { 0, 0, 0, 65535, 0, 65535, 0, 0, 0, 0, 0, 0, 0, 0 }

/* From a ClassBench rule, such as "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF", or the same in words.
 */
bool gracetree_parse_match(const char* text, gracetree_match* match);

/* One version of one rule. Of the rules that match a packet, the lowest number wins. */
typedef struct __attribute__((may_alias)) gracetree_rule {
  uint32_t number;
  gracetree_match match;
  uint32_t action;
  uint32_t version;
} gracetree_rule;

/* Writes a rule that a table gave as a line of a rule file, with all its terms and notes, and returns the
 * line's length, as snprintf() does. 4,096 bytes hold any line. A copy of a rule must not be given. */
size_t gracetree_format_rule(const gracetree_rule* rule_in_table, char* text, size_t bytes);

/* Reading. Any number of threads may share a table handle. */

typedef struct gracetree_table gracetree_table;

/* Opens a table of the program's own, creating it if need be. NULL in the domain of a cluster's member. */
gracetree_table* gracetree_table_create_own(gracetree_domain* domain);
/* The same, but gives NULL if the domain has no table. */
gracetree_table* gracetree_table_open_own(gracetree_domain* domain);
/* As gracetree_table_create_own(), where no cluster's table can be meant; see Table::create(). */
gracetree_table* gracetree_table_create(gracetree_domain* domain);
/* Opens the cluster's table; see Table::open(). NULL if the domain has none. */
gracetree_table* gracetree_table_open(gracetree_domain* domain);
/* The same for any table of a cluster's host. Once that is deleted, the handle has no rules. */
gracetree_table* gracetree_table_open_named(gracetree_domain* domain, const char* name);
bool gracetree_table_exists(const gracetree_table* table);
void gracetree_table_close(gracetree_table* table);

/* Sets each answer to its packet's winning rule, or NULL. The caller is in a read section, and the rules are
 * good until it ends. It is async-signal-safe, never waits, and is fastest with 32 or more packets. */
void gracetree_table_lookup(const gracetree_table* table, const gracetree_packet* packets, size_t count,
                            const gracetree_rule** answers);
/* The same for packets that may be IPv6, or state more. */
void gracetree_table_lookup_wide(const gracetree_table* table, const gracetree_wide_packet* packets,
                                 size_t count, const gracetree_rule** answers);
/* Adds a packet and its length to the counter of each answer that has one, in the section of the lookup. */
void gracetree_table_count(const gracetree_table* table, const gracetree_rule* const* answers,
                           const uint32_t* lengths, size_t count);
/* The rule with this number and match, or NULL, also in a read section. With a NULL match, the first of those
 * with the number. */
const gracetree_rule* gracetree_table_find(const gracetree_table* table, uint32_t number,
                                           const gracetree_match* match);

/* These need no section. */
uint64_t gracetree_table_revision(const gracetree_table* table);
uint64_t gracetree_table_rules(const gracetree_table* table);

/* Changing a table that no cluster keeps. A writer belongs to its processor's thread, and must not outlive
 * the processor or the table handle. */

typedef struct gracetree_writer gracetree_writer;

/* NULL on failure; see gracetree_last_error(). */
gracetree_writer* gracetree_writer_create(gracetree_table* table, gracetree_processor* processor);
void gracetree_writer_destroy(gracetree_writer* writer);

typedef enum gracetree_operation {
  GRACETREE_INSERT = 1,
  GRACETREE_REPLACE = 2,
  GRACETREE_ERASE = 4
} gracetree_operation;

/* How a replacement or an erasure names its rule. */
typedef enum gracetree_target {
  GRACETREE_BY_KEY,                  /* by number and match */
  GRACETREE_BY_NUMBER,               /* as the only rule with the number; the edit's match is ignored */
  GRACETREE_BY_NUMBER_WITH_NEW_MATCH /* the same, and the new version has the edit's match */
} gracetree_target;

typedef struct gracetree_edit {
  gracetree_operation operation;
  gracetree_rule rule; /* a version of 0 stands for the next */
  gracetree_target target;
  uint32_t bytes; /* of the new version's block, 64 to 1 MiB; 0 for 64 */
} gracetree_edit;

typedef enum gracetree_outcome {
  GRACETREE_DONE,
  GRACETREE_RULE_EXISTS,
  GRACETREE_RULE_ABSENT,
  GRACETREE_TABLE_FULL,
  GRACETREE_REFUSED, /* see the result's status */
  GRACETREE_RULE_AMBIGUOUS,
  GRACETREE_OTHER_REVISION
} gracetree_outcome;

/* Unless the outcome is GRACETREE_DONE, nothing has changed, and gracetree_last_error() has the cause. */
typedef struct gracetree_result {
  gracetree_outcome outcome;
  gracetree_status status;
  uint32_t edit;     /* the place in the change of the edit that failed */
  uint64_t revision; /* the table's, after the change or at its refusal */
} gracetree_result;

/* Makes up to 8,192 edits as one change. Unless `if_revision` is NULL, the table must be at that revision. */
gracetree_result gracetree_writer_apply(gracetree_writer* writer, const gracetree_edit* edits, size_t count,
                                        const uint64_t* if_revision);
/* The same for edits as text, such as "insert 7 dst 2001:db8::/48 sport 53,123 action 0". A replacement must
 * give its action. */
gracetree_result gracetree_writer_apply_text(gracetree_writer* writer, const char* const* edits, size_t count,
                                             const uint64_t* if_revision);
/* Makes the table hold exactly these rules, as one change. Other threads build it. A version of 0 stands
 * for 1. */
gracetree_result gracetree_writer_load(gracetree_writer* writer, const gracetree_rule* rules, size_t count,
                                       uint32_t bytes, const uint64_t* if_revision);

#ifdef __cplusplus
}
#endif

#endif
