// Sizing a domain for a table, and filling a new table with generated rules or a rule file's.
#pragma once

#include <functional>

#include "classifier/generate/generator.hpp"
#include "classifier/table/table.hpp"

namespace gracetree::classifier {

// The generated table that takes `table_bytes`, index included. Throws std::invalid_argument if too few
// rules fit, or too many.
GeneratorSpec spec_for_size(std::uint64_t table_bytes, RuleBytes rule_bytes, std::uint64_t seed,
                            Style style = Style::kFlows);

// The memory that a table of so many rules takes, index included.
std::uint64_t table_bytes(std::uint32_t rules, RuleBytes rule_bytes);

// Options::heap_bytes for such a table, with `retired_limit` bytes of old versions waiting to be freed.
std::uint64_t heap_bytes(std::uint32_t rules, RuleBytes rule_bytes, std::uint64_t retired_limit);

struct FillOptions {
  unsigned threads = 0;  // each is a processor while it works; 0 for one a core
  // Called on the calling thread about ten times a second, and at the end. If it throws, the fill stops.
  std::function<void(std::uint64_t done, std::uint64_t total)> progress;
};

// These create the domain's table and fill it with self-checking rules, numbered from 1. They throw Error
// if the domain's table has ever had rules, or memory runs out. The table is filled whole or not at all.
Table fill(const Domain& domain, const Generator& generator, const FillOptions& options = {});
Table fill(const Domain& domain, std::span<const Match> matches,
           RuleBytes rule_bytes = {kMinRuleBytes, kMinRuleBytes}, const FillOptions& options = {});

}  // namespace gracetree::classifier
