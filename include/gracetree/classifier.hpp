// An IPv4 and IPv6 packet classifier in a domain's heap, edited while readers classify.
// See docs/reference/classifier.md.
//
//   const Table table = Table::create_own(domain);
//   Writer(table, self).apply({.operation = Operation::kInsert, .key = {.number = 10}, .action = 2});
//   const Guard section(self);
//   const Rule* winner = table.lookup(packet);   // good until the section ends
//
// Limits: one table in a domain, or 257 in a cluster's, each of up to 1,000,000,000 rules; 8,192 edits in one
// change. Costs: a lookup never waits, and is fastest in bursts of 32 or more. Table::footprint() bounds the
// memory.
#pragma once

#include "gracetree/classifier/builder.hpp"
#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "gracetree/classifier/frame.hpp"
#include "gracetree/classifier/rule.hpp"
#include "gracetree/classifier/rule_file.hpp"
#include "gracetree/classifier/sets.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/classifier/watch.hpp"
#include "gracetree/classifier/writer.hpp"
#include "gracetree/gracetree.hpp"
