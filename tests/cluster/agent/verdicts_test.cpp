// The domain's record of verdicts, against a plain map.
#include "cluster/agent/submit/verdicts.hpp"

#include <random>

#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

Domain new_domain() { return Domain::anonymous({.heap_bytes = 16 << 20}); }

TEST(Verdicts, AreRightOrForgottenThroughRestartsAndRestores) {
  const auto domain = new_domain();
  std::optional<Verdicts> verdicts(std::in_place, domain, protocol::Position{10});
  EXPECT_FALSE(verdicts->find({10}));
  std::mt19937 random(1);
  std::map<protocol::Position, Verdict> truth;
  protocol::Position position{10};
  std::uint64_t revision = 0;
  for (int i = 0; i < 300'000; ++i) {
    position.value += random() % 8 == 0 ? 2 : 1;
    const auto cause = static_cast<std::uint32_t>(random() % 4 == 0 ? 1 + random() % 2 : 0);
    verdicts->note(position, truth[position] = {cause, cause == 0 ? ++revision : revision}, false);
    if (random() % 1000 == 0) verdicts.emplace(domain, position);
  }
  Verdicts restored(new_domain(), {});
  restored.restore(verdicts->save(), position);
  for (const auto& [at, verdict] : truth) {
    const auto age = position.value - at.value;
    if (const auto found = verdicts->find(at); found || age < 60'000) {
      ASSERT_EQ(found, verdict) << at.value;
    }
    if (const auto found = restored.find(at); found || age < 1000) {
      ASSERT_EQ(found, verdict) << at.value;
    }
  }
  EXPECT_FALSE(verdicts->find(truth.begin()->first));
}

TEST(Verdicts, AreKeptUntilTheyAreAnsweredHoweverManyThereAre) {
  constexpr std::uint64_t kRecords = 300'000;
  const auto verdict_at = [](std::uint64_t position) { return Verdict{0, position * position}; };
  Verdicts verdicts(new_domain(), {});
  verdicts.keep_through({kRecords});
  for (std::uint64_t position = 1; position <= kRecords; ++position)
    verdicts.note({position}, verdict_at(position), false);
  for (std::uint64_t position = 1; position <= kRecords; ++position) {
    ASSERT_EQ(verdicts.find({position}), verdict_at(position));
    verdicts.answered({position});
  }
  EXPECT_FALSE(verdicts.find({kRecords - 70'000}));
}

TEST(Verdicts, ARejectedRecordsHandlerStaysBarredHoweverManyFollow) {
  const auto domain = new_domain();
  Verdicts verdicts(domain, {});
  verdicts.note({1}, {.cause = 1}, true);
  verdicts.note({2}, {}, true);
  for (protocol::Position position{3}; position.value < 600'000; ++position.value) {
    verdicts.note(position, {.cause = 1}, true);
    verdicts.forget_handler(position);
  }
  Verdicts successor(domain, {600'000});
  Verdicts restored(new_domain(), {});
  restored.restore(verdicts.save(), {600'000});
  for (const Verdicts* each : {&successor, &restored}) {
    EXPECT_TRUE(each->bars_handler({1}));
    EXPECT_FALSE(each->bars_handler({2}));
  }
  EXPECT_LT(verdicts.save().size(), 1000);
}

}  // namespace
}  // namespace gracetree::cluster
