// A packet classifier in a domain's heap. This is the read side; writer.hpp has the rest.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "classifier/index.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::classifier {

struct TableSummary {
  std::uint64_t rules = 0;
  std::uint64_t blocks = 0;  // heap blocks that the table holds: its rules, and undecided insertions
  std::uint64_t digest = 0;  // of every key, action and version; equal tables have equal digests
  unsigned tuples = 0;

  bool operator==(const TableSummary&) const = default;
};

// A handle to a domain's one table; any number of threads may share it. Calls that read rules must be made
// in a read section, and the rules that they give are good until it ends.
class Table {
 public:
  static constexpr std::uint32_t kMaxCapacity = 1'000'000'000;

  // Opens the table, first creating it with room for `capacity` rules if the domain has none.
  static Table create(const Domain& domain, std::uint32_t capacity);
  static std::optional<Table> open(const Domain& domain);
  static std::uint64_t index_bytes(std::uint32_t capacity);

  // Gives each packet's winning rule, or null. Each answer is right for the table as it stood at some
  // moment of the call. It is async-signal-safe, never waits, and is fastest with 32 or more packets.
  // Without a read section the answers may be wrong, but the call still returns.
  void lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept;
  const Rule* lookup(const Packet& packet) const noexcept;

  const Rule* find(const RuleKey& key) const noexcept;

  // These read the whole table, in no order. A rule edited meanwhile is seen before or after the edit.
  void for_each(const std::function<void(const Rule&, Ref block)>& visit) const;
  TableSummary summary() const;

  std::uint32_t capacity() const { return capacity_; }
  bool full() const { return index_.header->rules.load() >= capacity_; }
  const Domain& domain() const { return domain_; }
  const Index& index() const { return index_; }

 private:
  Table(Domain domain, TableHeader& header);

  Index index_;
  std::uint32_t capacity_;
  Domain domain_;
};

// The version in a block that a table published, for an observer of frees.
inline const Rule& rule_in(const std::byte* block) { return *reinterpret_cast<const Rule*>(block); }

// Spoils a version that is about to be freed, so that a reader who still has it fails is_sealed_answer().
inline void poison(std::byte* block) { reinterpret_cast<Rule*>(block)->action ^= 0xDEAD'BEEF; }

}  // namespace gracetree::classifier
