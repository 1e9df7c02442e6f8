// One operator rolls back while another's load is being built, and retries as ChangeReceipt tells it to.
#include <future>
#include <gracetree/classifier.hpp>
#include <iostream>

using namespace gracetree;
using namespace gracetree::classifier;

std::vector<RuleLine> policy(std::uint32_t count, std::uint32_t action) {
  std::vector<RuleLine> lines;
  for (std::uint32_t i = 1; i <= count; ++i)
    lines.push_back({{i, {.source = i, .source_length = 32}}, action});
  return lines;
}

int main() {
  const auto config = cluster::Config::load(cluster::default_cluster_file());
  RuleClient first(config, 1), second(config, 1);
  if (!first.load(policy(10, 1)) || !first.load(policy(10, 2))) return 2;
  std::promise<void> building;
  std::once_flag once;
  const auto signal = [&] { std::call_once(once, [&] { building.set_value(); }); };
  auto rival = std::async(std::launch::async, [&] {
    const auto receipt =
        second.load(policy(3'000'000, 3), {.progress = [&](const cluster::LoadProgress& now) {
                      if (now.step == cluster::LoadStep::kBuilding) signal();
                    }});
    return signal(), receipt;
  });
  getenv("CONTROL") ? rival.wait() : building.get_future().wait();
  const ChangeReceipt receipt = first.roll_back();
  if (!rival.get()) return 2;
  std::cout << "the rollback's receipt: effect " << int(receipt.effect) << ", rejection "
            << int(receipt.rejection) << ", outcome \"" << describe(receipt.outcome) << "\", reason \""
            << receipt.reason << "\"\n";
  if (receipt) return getenv("CONTROL") ? 0 : 2;
  return receipt.rejection == Rejection::kOvertaken ? 0 : 1;
}
