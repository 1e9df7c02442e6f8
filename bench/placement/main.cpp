// Times a host's replica on the same records while it holds their table, and while it does not.
// Usage: skip-bench [TABLES [CHANGED]]. The rules and the records are spread evenly over the first CHANGED
// tables.
#include <fmt/format.h>

#include <random>

#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/records/record.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

constexpr std::uint32_t kRules = 100'000;
constexpr std::size_t kRecordsInBatch = 512;
constexpr Conditions kRoom{
    .room = 3000ULL << 20, .retired_reserve = 64 << 20, .held_rule = HeldRule::kOrdinary};

class Host {
 public:
  explicit Host(const std::string& name) : replica_(make_replica(domain_, {.threads = 1, .host = name})) {}

  // Gives the nanoseconds for each record, with its frees.
  double apply(const std::vector<std::string>& updates) {
    const auto began = std::chrono::steady_clock::now();
    std::vector<cluster::Record> batch;
    for (const std::string& update : updates) {
      batch.push_back({Position{++position_}, update});
      if (batch.size() < kRecordsInBatch && &update != &updates.back()) continue;
      replica_->begin_batch(batch);
      for (const cluster::Record& record : batch) refused += replica_->decide(record).took_effect() ? 0 : 1;
      replica_->end_batch();
      replica_->release(Position{position_});
      batch.clear();
    }
    return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count() /
           static_cast<double>(updates.size());
  }

  std::uint64_t refused = 0;

 private:
  const Domain domain_ = Domain::anonymous({.heap_bytes = 4ULL << 30});
  const std::unique_ptr<cluster::Replica> replica_;
  std::uint64_t position_ = 0;
};

std::vector<std::string> filling(bool is_placed, TableId tables, TableId changed) {
  const std::string placement =
      LayoutChange{.kind = LayoutChange::Kind::kPlace, .selector = Selector::parse("name=holder")}.encode();
  std::vector<std::string> updates;
  for (TableId table = 1; table <= tables; ++table) {
    const std::string name = std::to_string(table);
    Conditions creation = kRoom, own = kRoom;
    creation.operation = TableOperation::kCreate;
    creation.table_name = name;
    if (is_placed) creation.layout = placement;
    own.table = table;
    updates.push_back(encode_change(creation));
    if (table > changed) continue;
    const LayoutChange allotment{.kind = LayoutChange::Kind::kAllot, .least = {(100U << 20) / changed}};
    if (is_placed) updates.push_back(allotment.in_record(own));
    for (std::uint32_t number = 1; number <= kRules / changed; ++number)
      updates.push_back(
          encode_change(own, {{{Operation::kInsert, number, Match{.source = number, .source_length = 32}}}}));
  }
  return updates;
}

void run(TableId tables, TableId changed) {
  std::mt19937 random(1);
  std::vector<std::string> updates(changed == 1 ? 1'000'000 : 200'000);
  for (std::string& update : updates) {
    const auto number = static_cast<std::uint32_t>(1 + random() % (kRules / changed));
    update =
        encode_change({.assumed_block = kMinRuleBytes, .table = static_cast<TableId>(1 + random() % changed)},
                      {{{.operation = Operation::kReplace, .number = number, .action = number}}});
  }
  for (const auto& [host_name, is_placed, what] : {std::tuple("holder", false, "apply, not placed"),
                                                   {"holder", true, "apply, placed"},
                                                   {"other", true, "skip"}}) {
    Host host(host_name);
    host.apply(filling(is_placed, tables, changed));
    std::array<double, 5> turns{};
    for (double& turn : turns) turn = host.apply(updates);
    std::ranges::sort(turns);
    fmt::print("{}: {:.1f} ns a replacement ({:.1f} to {:.1f}); {} not made\n", what, turns[2], turns[0],
               turns[4], host.refused);
  }
}

}  // namespace
}  // namespace gracetree::classifier

int main(int count, char** words) {
  const auto number_at = [&](int at) {
    return count > at ? static_cast<unsigned>(std::stoul(words[at])) : 1;
  };
  gracetree::classifier::run(number_at(1), std::clamp(number_at(2), 1U, number_at(1)));
}
