// Times a host's replica on the same records while it holds their table, and while it does not.
#include <fmt/format.h>

#include <random>

#include "classifier/cluster/records/layout.hpp"
#include "classifier/cluster/records/record.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

constexpr std::uint32_t kRules = 100'000;
constexpr std::size_t kRecordsInBatch = 512;
constexpr Conditions kRoom{.room = 500 << 20, .retired_reserve = 64 << 20, .held_rule = HeldRule::kOrdinary};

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
  const Domain domain_ = Domain::anonymous({.heap_bytes = 1 << 30});
  const std::unique_ptr<cluster::Replica> replica_;
  std::uint64_t position_ = 0;
};

std::vector<std::string> filling(bool is_placed) {
  const std::string placement =
      LayoutChange{.kind = LayoutChange::Kind::kPlace, .selector = Selector::parse("name=holder")}.encode();
  Conditions creation = kRoom, own = kRoom;
  creation.operation = TableOperation::kCreate;
  creation.table_name = "t";
  if (is_placed) creation.layout = placement;
  own.table = 1;
  std::vector<std::string> updates{encode_change(creation)};
  if (is_placed)
    updates.push_back(LayoutChange{.kind = LayoutChange::Kind::kAllot, .least = {100 << 20}}.in_record(own));
  for (std::uint32_t number = 1; number <= kRules; ++number)
    updates.push_back(
        encode_change(own, {{{Operation::kInsert, number, Match{.source = number, .source_length = 32}}}}));
  return updates;
}

void run() {
  std::mt19937 random(1);
  std::vector<std::string> updates(1'000'000);
  for (std::string& update : updates) {
    const auto number = static_cast<std::uint32_t>(1 + random() % kRules);
    update = encode_change({.assumed_block = kMinRuleBytes, .table = 1},
                           {{{.operation = Operation::kReplace, .number = number, .action = number}}});
  }
  for (const auto& [host_name, is_placed, what] : {std::tuple("holder", false, "apply, not placed"),
                                                   {"holder", true, "apply, placed"},
                                                   {"other", true, "skip"}}) {
    Host host(host_name);
    host.apply(filling(is_placed));
    std::array<double, 5> turns{};
    for (double& turn : turns) turn = host.apply(updates);
    std::ranges::sort(turns);
    fmt::print("{}: {:.1f} ns a replacement ({:.1f} to {:.1f}); {} not made\n", what, turns[2], turns[0],
               turns[4], host.refused);
  }
}

}  // namespace
}  // namespace gracetree::classifier

int main() { gracetree::classifier::run(); }
