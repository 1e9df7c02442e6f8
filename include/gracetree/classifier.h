/* This is the classifier's C interface, for C99 or later. Each call follows the rules of the C++ call with
 * the same name, in <gracetree/classifier.hpp>. See docs/reference/classifier.md.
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

/* A packet is an IPv4 5-tuple in host byte order. If both of its flag fields are 0, the flags that a rule
 * asks for are ignored. */
typedef struct __attribute__((aligned(8), may_alias)) gracetree_packet {
  uint32_t source;
  uint32_t destination;
  uint16_t source_port;
  uint16_t destination_port;
  uint8_t protocol;
  uint8_t tcp_flags_set;   /* byte 13 of the TCP header, or the type of an ICMP packet */
  uint8_t tcp_flags_clear; /* the complement of that byte */
  bool later_fragment;     /* if true, it matches only rules that ask for no ports and no flags */
} gracetree_packet;

/* An IPv6 address is held as two numbers. For example, 2001:db8::1 is {0x20010DB800000000, 1}. */
typedef struct gracetree_address {
  uint64_t high, low;
} gracetree_address;

enum { GRACETREE_IPV4 = 1, GRACETREE_IPV6 = 2, GRACETREE_UNSTATED = -1 };

/* A wide packet has every field of an IPv4 or IPv6 packet that a rule can test. */
typedef struct __attribute__((may_alias)) gracetree_wide_packet {
  gracetree_packet basic; /* for IPv6, its two addresses are not read */
  gracetree_address source6, destination6;
  int32_t length, interface; /* these four may be GRACETREE_UNSTATED */
  int16_t dscp, icmp_code;
  uint8_t family;
  bool first_fragment;
  /* The packet is not a later fragment, but ends before its ports, flags or ICMP code. A filter drops it. */
  bool cut_short;
  /* The packet is an IPv4 fragment of TCP at offset 8. A filter drops that too. */
  bool rewrites_flags;
} gracetree_wide_packet;

/* This initializes an IPv4 packet whose further fields are all unstated. */
#define GRACETREE_WIDE_PACKET_INIT \
  { {0, 0, 0, 0, 0, 0, 0, false}, {0, 0}, {0, 0}, -1, -1, -1, -1, GRACETREE_IPV4, false, false }

typedef enum gracetree_link { GRACETREE_LINK_ETHERNET, GRACETREE_LINK_RAW_IP } gracetree_link;

/* Fills in every field of *packet except the interface. It returns false unless the frame holds whole IPv4 or
 * IPv6 headers. If you pass only the first `bytes` of a frame, set `bytes_on_wire` to its full length.
 * Otherwise set that to 0. */
bool gracetree_parse_frame(const void* frame, size_t bytes, gracetree_link link, size_t bytes_on_wire,
                           gracetree_wide_packet* packet);

/* A match describes a set of IPv4 packets. Port ranges include both ends. A rule that tests more, such as
 * IPv6 or a list of ports, must be given as text. Its match then has a source_length of 255, and only serves
 * to identify the rule. */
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

/* This initializes a match for every IPv4 packet. */
#define GRACETREE_MATCH_ALL \
  { 0, 0, 0, 65535, 0, 65535, 0, 0, 0, 0, 0, 0, 0, 0 }

/* Parses a match in ClassBench's form, such as "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF", or in
 * words. */
bool gracetree_parse_match(const char* text, gracetree_match* match);

/* This is one version of one rule. Among the rules that match a packet, the one with the lowest number
 * wins. */
typedef struct __attribute__((may_alias)) gracetree_rule {
  uint32_t number;
  gracetree_match match;
  uint32_t action;
  uint32_t version;
} gracetree_rule;

/* Writes a rule as a line of a rule file, with all its terms and notes, and returns the line's length as
 * snprintf() does. Any line fits in 4,096 bytes. Pass the pointer that the table returned, and never a copy
 * of the rule. */
size_t gracetree_format_rule(const gracetree_rule* rule_in_table, char* text, size_t bytes);

/* Reading. Any number of threads may share a table handle. */

typedef struct gracetree_table gracetree_table;

/* Opens the program's own table, and creates it if it does not exist. It returns NULL in the domain of a
 * cluster's member. */
gracetree_table* gracetree_table_create_own(gracetree_domain* domain);
/* Opens the program's own table, or returns NULL if the domain has none. */
gracetree_table* gracetree_table_open_own(gracetree_domain* domain);
/* Works like gracetree_table_create_own(), but fails for a named domain in /dev/shm or at the root of another
 * mount, which a cluster might use. See Table::create(). */
gracetree_table* gracetree_table_create(gracetree_domain* domain);
/* Opens the cluster's table `main`, or returns NULL if the domain has none. See Table::open(). */
gracetree_table* gracetree_table_open(gracetree_domain* domain);
/* Opens any table of a cluster's host by its name. If the table is deleted later, the handle has no rules. */
gracetree_table* gracetree_table_open_named(gracetree_domain* domain, const char* name);
bool gracetree_table_exists(const gracetree_table* table);
void gracetree_table_close(gracetree_table* table);

/* Sets each answer to its packet's winning rule, or to NULL if no rule matches. Call it inside a read
 * section. The rules are valid until that section ends. The call is async-signal-safe, never waits, and is
 * fastest with 32 or more packets. */
void gracetree_table_lookup(const gracetree_table* table, const gracetree_packet* packets, size_t count,
                            const gracetree_rule** answers);
/* Works like gracetree_table_lookup(), for packets that may be IPv6 or have further fields. */
void gracetree_table_lookup_wide(const gracetree_table* table, const gracetree_wide_packet* packets,
                                 size_t count, const gracetree_rule** answers);
/* Adds a packet and its length to the counter of each answer that has one. Call it in the same section as the
 * lookup. */
void gracetree_table_count(const gracetree_table* table, const gracetree_rule* const* answers,
                           const uint32_t* lengths, size_t count);
/* Returns the rule with this number and match, or NULL if there is none. If `match` is NULL, it returns the
 * first rule with the number. Call it inside a read section. */
const gracetree_rule* gracetree_table_find(const gracetree_table* table, uint32_t number,
                                           const gracetree_match* match);

/* These two need no read section. */
uint64_t gracetree_table_revision(const gracetree_table* table);
uint64_t gracetree_table_rules(const gracetree_table* table);

/* The calls below change a table that does not belong to a cluster. Only its processor's thread may use a
 * writer, and the writer must not outlive the processor or the table handle. */

typedef struct gracetree_writer gracetree_writer;

/* Returns NULL on failure, and gracetree_last_error() then gives the cause. */
gracetree_writer* gracetree_writer_create(gracetree_table* table, gracetree_processor* processor);
void gracetree_writer_destroy(gracetree_writer* writer);

typedef enum gracetree_operation {
  GRACETREE_INSERT = 1,
  GRACETREE_REPLACE = 2,
  GRACETREE_ERASE = 4
} gracetree_operation;

/* Says how a replacement or an erasure identifies its rule. */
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

/* Makes up to 8,192 edits as one change. Unless `if_revision` is NULL, the change is refused if the table is
 * at another revision. */
gracetree_result gracetree_writer_apply(gracetree_writer* writer, const gracetree_edit* edits, size_t count,
                                        const uint64_t* if_revision);
/* Works like gracetree_writer_apply(), for edits as text, such as "insert 7 dst 2001:db8::/48 sport 53,123
 * action 0". A replacement must give its action. */
gracetree_result gracetree_writer_apply_text(gracetree_writer* writer, const char* const* edits, size_t count,
                                             const uint64_t* if_revision);
/* Makes the table hold exactly these rules, as one change. The new table is built on other threads. A rule's
 * version of 0 stands for 1. */
gracetree_result gracetree_writer_load(gracetree_writer* writer, const gracetree_rule* rules, size_t count,
                                       uint32_t bytes, const uint64_t* if_revision);

#ifdef __cplusplus
}
#endif

#endif
