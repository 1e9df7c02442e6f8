#include "cluster/history/survey.hpp"

#include <fmt/format.h>

#include <future>

#include "cluster/io/known_coordinators.hpp"

namespace gracetree::cluster::history {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPatience = 5s;
/// With one history in hand, a coordinator that is off is not worth the whole of that.
constexpr auto kWaitForOthers = 500ms;

}  // namespace

Kept find_longest_history(const Config& config, MemberIndex self, protocol::Position at_least,
                          const std::stop_token& stop) {
  std::atomic<Clock::time_point> deadline = Clock::time_point::max();
  const auto ask = [&](const Member& coordinator) {
    const auto is_late = [&] { return stop.stop_requested() || Clock::now() > deadline.load(); };
    Index index = CoordinatorSource(config, self, coordinator, kPatience, is_late).index(at_least);
    if (index.spans.front().bases.empty())
      throw Unavailable(coordinator.name +
                        ": its history has no checkpoint to start from; history_bytes must hold two");
    deadline = std::min(deadline.load(), Clock::now() + kWaitForOthers);
    return index;
  };
  std::vector<std::future<Index>> answers;
  const std::vector<Member> coordinators = coordinators_to_dial(config, self);
  answers.reserve(coordinators.size());
  for (const Member& coordinator : coordinators)
    answers.push_back(std::async(std::launch::async, ask, coordinator));
  const auto start_of = [](const Span& span) { return span.bases.front().checkpoint.point.batches; };
  Kept best;
  std::string failures;
  for (std::size_t coordinator = 0; coordinator < answers.size(); ++coordinator) {
    try {
      Index index = answers[coordinator].get();
      if (best.source && start_of(index.spans.front()) >= start_of(best.span)) continue;
      best = {std::make_unique<CoordinatorSource>(config, self, coordinators[coordinator], kPatience,
                                                  [stop] { return stop.stop_requested(); }),
              index.heap_bytes, std::move(index.spans.front())};
    } catch (const Unavailable& failure) {
      failures += fmt::format("; {}", failure.what());
    }
  }
  if (!best.source) throw Unavailable("no coordinator gives its history" + failures);
  return best;
}

}  // namespace gracetree::cluster::history
