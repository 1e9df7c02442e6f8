// The read side of a domain's rule table. writer.hpp edits the table, and builder.hpp replaces all of it.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "gracetree/classifier/rule.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::classifier {

struct Index;
struct TableHeader;
struct TableLocks;

// The most rules with `counter`, in all the tables of a cluster.
inline constexpr std::uint32_t kMaxCounters = 65'536;

// The cluster has the table, but it is placed on other hosts, or is still on its way to this one.
class NotHeld : public Error {
 public:
  using Error::Error;
};

// What follows from a table's changes alone, and so is equal on all its replicas.
struct Totals {
  std::uint64_t revision = 0;  // one more with each change
  std::uint64_t rules = 0;
  std::uint64_t bytes = 0;  // of the rules' blocks, each as Domain::rounded_bytes() gives it
  std::uint64_t mark = 0;   // the last Terms::mark

  bool operator==(const Totals&) const = default;
};

// What a pass over the whole table finds.
struct TableSummary {
  std::uint64_t rules = 0;
  std::uint64_t blocks = 0;  // heap blocks that the table holds: its rules, root, indexes and compiled form
  std::uint64_t digest = 0;  // of every key, action, version and note; equal tables have equal digests
  unsigned tuples = 0;

  bool operator==(const TableSummary&) const = default;
};

// A handle to a table of a domain; any number of threads may share it. Calls that read rules must be made
// in a read section, and the rules that they give are good until it ends.
class Table {
 public:
  static constexpr std::uint32_t kMaxCapacity = 1'000'000'000;  // rules
  static constexpr std::size_t kMaxBurst = 256;

  // Opens a table of the program's own, first creating it if the domain has none. A table grows by itself;
  // `expected_rules` only sets its first size. These calls upgrade the table of an earlier release,
  // and throw Error if that fails or the table is of a later one. This call never gives a cluster's table: it
  // throws in a member's domain, and in one that its name, cluster::default_cluster_file() or
  // /etc/gracetree/cluster.toml shows to be meant for a member.
  static Table create_own(const Domain& domain, std::uint32_t expected_rules = 0);
  // As create_own(), but gives nothing if there is no table.
  static std::optional<Table> open_own(const Domain& domain);
  // As create_own(), where no cluster's table can be meant. Throws Error for a named domain in /dev/shm, or
  // at the root of another mount.
  static Table create(const Domain& domain, std::uint32_t expected_rules = 0);
  // Opens the cluster's table. Where create() is allowed it also opens a program's own, and elsewhere throws
  // Error for that. Gives nothing if there is no table. On a host that has yet to join, it also gives nothing
  // while this process has a reader that began before the agent started.
  static std::optional<Table> open(const Domain& domain);
  // The same for any table of a cluster's host. The call above opens `main`. Throws NotHeld.
  static std::optional<Table> open(const Domain& domain, std::string_view name);

  TableId id() const noexcept { return id_; }
  // False once the table has been deleted. The handle then has no rules, even if the name is used again.
  // The same holds for as long as the table has been moved off this host.
  bool exists() const noexcept;

  // The most bytes of blocks that a table with these totals has, even while its index grows. After most rules
  // have been erased, the index takes a number of further edits to shrink. HeapUsage::fragmented_bytes come
  // on top.
  static constexpr std::uint64_t footprint(std::uint64_t rules, std::uint64_t bytes) {
    return bytes + rules * 96 + 4 * kExtentUnitBytes;
  }

  // Gives each packet's winning rule, or null; `answers` is at least as long as `packets`. Each kMaxBurst
  // packets together get the answers of the table as it stood at one moment of the call. It is
  // async-signal-safe, never waits, and is fastest with 32 or more packets.
  void lookup(std::span<const Packet> packets, std::span<const Rule*> answers) const noexcept;
  const Rule* lookup(const Packet& packet) const noexcept;
  // The same for packets that may be IPv6, or state more than a Packet can.
  void lookup_wide(std::span<const WidePacket> packets, std::span<const Rule*> answers) const noexcept;
  const Rule* lookup_wide(const WidePacket& packet) const noexcept;

  // Adds a packet and its length to the counter of each answer that has `counter`; `lengths` is at least as
  // long as `answers`. Call it in the section of the lookup. It is async-signal-safe, never waits, and writes
  // only to this core's own lines, unless the counter lacks them for now; see docs/guide/mitigating.md.
  void count(std::span<const Rule* const> answers, std::span<const std::uint32_t> lengths) const noexcept;

  // The rule with this key, or null. The time of these three does not depend on the size of the table.
  const Rule* find(const RuleKey& key) const noexcept;
  // These fill `found` with the rules that have a number, or exactly a match, in order of key.
  void find_numbered(std::uint32_t number, std::vector<const Rule*>& found) const;
  void find_matching(const Match& match, std::vector<const Rule*>& found) const;
  // The size of the block of a rule that this table gave.
  std::uint32_t bytes_of(const Rule& rule) const noexcept;
  // Overlaps the cache misses of finding these rules, by key or by number. It pays most for about 64.
  void prefetch(std::span<const std::uint32_t> numbers) const noexcept;

  // These read the whole table. A rule that is changed meanwhile may be seen before the change, after it,
  // both ways or not at all: compare the revision before and after.
  void for_each(const std::function<void(const Rule&, Ref block)>& visit) const;
  // Every rule, in order of key. Up to `threads` threads do the work; 0 is one for each core.
  std::vector<const Rule*> in_order(unsigned threads = 0) const;
  TableSummary summary() const;
  // For reading a large table in short sections: appends the rules of one of `parts` shares. Returns a number
  // that changes when the shares do. While it stays, each rule that is not changed is in exactly one share.
  std::uint64_t scan(std::uint32_t part, std::uint32_t parts, std::vector<Rule>& rules) const;
  // The same without copying, for details_of().
  std::uint64_t scan(std::uint32_t part, std::uint32_t parts, std::vector<const Rule*>& rules) const;

  // These need no section. They count every change that a lookup could see before the call, also if its
  // writer was killed or is paused.
  Totals totals() const noexcept;
  std::uint64_t revision() const noexcept { return totals().revision; }

  // The domain whose heap holds the table.
  const Domain& domain() const { return domain_; }
  // The internal layout, for tests and benchmarks.
  Index index() const noexcept;

 private:
  friend struct TableAccess;
  Table(Domain domain, TableHeader& header);

  TableHeader* header_;
  TableLocks* locks_;
  Domain domain_;
  std::uint64_t retired_limit_;
  TableId id_ = kMainTable;
};

// For an observer of a table's frees: whether the block is a version that lookups could return. The others
// are a table's root, an index, a compiled form, the versions of a change that was abandoned, and a block
// whose version has moved to another.
bool holds_rule(const std::byte* block) noexcept;

}  // namespace gracetree::classifier
