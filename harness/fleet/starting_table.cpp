#include "harness/fleet/starting_table.hpp"

#include <fmt/format.h>

#include <thread>

namespace gracetree::fleet {
namespace {

std::vector<classifier::RuleLine> lines_of(const workload::TableSource& source) {
  std::optional<classifier::Generator> generator;
  if (source.matches().empty()) generator.emplace(source.spec());
  std::vector<classifier::RuleLine> lines(source.spec().rules);
  for (std::uint32_t index = 0; index < lines.size(); ++index) {
    const classifier::RuleKey key =
        generator ? generator->key(index) : classifier::RuleKey{index + 1, source.matches()[index]};
    lines[index] = {key.canonical(), classifier::seal(key.number, 1), 1};
  }
  return lines;
}

}  // namespace

void load_starting_table(const Part& part, const workload::TableSource& source, const std::stop_token& stop) {
  using namespace std::chrono_literals;
  constexpr int kMostTries = 20;
  if (part.board->started()) return;
  classifier::RuleClient client(part.config, part.member, {.timeout = 10min});
  const std::vector<classifier::RuleLine> lines = lines_of(source);
  for (int tries = 1; !stop.stop_requested(); ++tries, std::this_thread::sleep_for(500ms)) {
    const classifier::ChangeReceipt receipt =
        client.load(lines, {.if_revision = 0, .rule_bytes = source.spec().rule_bytes.min});
    if (receipt || receipt.rejection == classifier::Rejection::kOtherRevision) return;
    if (receipt.rejection == classifier::Rejection::kNone && tries < kMostTries) continue;
    part.tell(problem(fmt::format("cannot load the starting table: {}", receipt.reason)));
    return part.tell(Finished{.failed = true});
  }
}

}  // namespace gracetree::fleet
