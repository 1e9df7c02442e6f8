// A burst of lookups is of one moment, and ends, whatever a writer does meanwhile.
#include <thread>

#include "fixture.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

RuleKey key_of(std::uint32_t number) { return {number, {.source = number, .source_length = 32}}; }

// The parameter is how the writer changes a rule.
enum class Way : std::uint8_t { kInLane, kUnderLock, kStaged, kMixed, kAllAtOnce };

class Bursts : public TableFixture, public testing::WithParamInterface<Way> {
 protected:
  static constexpr std::uint32_t kRules = Table::kMaxBurst;

  // The writer raises the rules' versions by one, in order of number, again and again.
  std::jthread start_writer() {
    for (std::uint32_t number = 1; number <= kRules; ++number)
      writer_.apply({Operation::kInsert, key_of(number)});
    return std::jthread([this](const std::stop_token& stop) {
      const Way way = GetParam();
      Processor processor(domain_, "writer");
      Writer writer =
          way == Way::kUnderLock ? TableAccess::sole_writer(table_, processor) : Writer(table_, processor);
      std::vector<Edit> edits;
      for (std::uint32_t step = 0; !stop.stop_requested(); ++step, processor.collect()) {
        edits.push_back({Operation::kReplace, key_of(step % kRules + 1)});
        if (way == Way::kAllAtOnce && edits.size() < kRules) continue;
        const bool staged =
            way == Way::kStaged || way == Way::kAllAtOnce || (way == Way::kMixed && step % 3 == 0);
        while (!stop.stop_requested() && !(staged ? writer.apply(edits) : writer.apply(edits.front()))) {
        }
        edits.clear();
      }
    });
  }

  void expect_one_moment(std::uint16_t port) {
    std::array<Packet, kRules> packets;
    for (std::uint32_t i = 0; i < kRules; ++i) packets[i] = {.source = i + 1, .destination_port = port};
    std::array<const Rule*, kRules> answers{};
    const Guard guard(processor_);
    table_.lookup(packets, answers);
    for (std::uint32_t i = 0; i < kRules; ++i) {
      ASSERT_NE(answers[i], nullptr);
      ASSERT_EQ(answers[i]->key.number, i + 1);
      ASSERT_LE(answers[i]->version, answers[i == 0 ? 0 : i - 1]->version)
          << "a later change without an earlier";
    }
    ASSERT_LE(answers.front()->version - answers.back()->version, GetParam() == Way::kAllAtOnce ? 0 : 1);
  }
};

INSTANTIATE_TEST_SUITE_P(, Bursts,
                         testing::Values(Way::kInLane, Way::kUnderLock, Way::kStaged, Way::kMixed,
                                         Way::kAllAtOnce));

TEST_P(Bursts, ShowATableThatExisted) {
  const std::jthread writer = start_writer();
  for (const auto end = Clock::now() + 400ms; Clock::now() < end && !HasFailure();) expect_one_moment(0);
}

// Every packet is tested against each of the crowd, so a burst takes as long as thousands of changes. A
// lookup that starves never returns, and the test then runs out of time.
TEST_P(Bursts, ThatTakeLongEndBesideAWriterThatNeverRests) {
  std::vector<Edit> crowd;
  for (std::uint16_t i = 0; i < 2000; ++i) {
    const PortRange ports{static_cast<std::uint16_t>(1024 + i), 60'000};
    crowd.push_back({Operation::kInsert, {1, {.destination_ports = ports}}});
  }
  ASSERT_TRUE(writer_.apply(crowd));
  const std::jthread writer = start_writer();
  for (int burst = 0; burst < 30 && !HasFailure(); ++burst) expect_one_moment(80);
}

}  // namespace
}  // namespace gracetree::classifier
