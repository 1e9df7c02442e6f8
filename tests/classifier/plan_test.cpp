#include "classifier/plan.hpp"

#include "support.hpp"

namespace gracetree::classifier {
namespace {

using testing::ElementsAre;

constexpr Match kA{.protocol = 1, .protocol_mask = 0xFF};
constexpr Match kB{.protocol = 2, .protocol_mask = 0xFF};

TEST(Plan, ALoadInsertsBeforeItErasesAndLeavesTheRest) {
  const std::vector<Rule> current = {{{5, kA}}, {{10, kA}, 9}, {{20, kA}}, {{30, kB}}};
  const std::vector<Match> matches = {kA, kB};
  EXPECT_THAT(plan_load(current, matches, 10),
              ElementsAre(Edit{Operation::kInsert, {20, kB}}, Edit{Operation::kErase, {5, kA}},
                          Edit{Operation::kErase, {20, kA}}, Edit{Operation::kErase, {30, kB}}));
  EXPECT_THROW(plan_load(current, matches, 0), InputError);
  EXPECT_THROW(plan_load(current, matches, 1U << 31), InputError);
}

TEST(Plan, AReplacementKeepsWhatIsLeftOut) {
  const std::vector<Rule> one = {{{7, kA}, 9, 3}};
  EXPECT_THAT(plan_replace(one, 7, std::nullopt, 4), ElementsAre(Edit{Operation::kReplace, {7, kA}, 4}));
  EXPECT_THAT(
      plan_replace(one, 7, kB, std::nullopt),
      ElementsAre(Edit{Operation::kInsert, {7, kB}, 9, kMinRuleBytes, 4}, Edit{Operation::kErase, {7, kA}}));
  EXPECT_THROW(plan_replace({}, 7, kB, 4), InputError);
}

TEST(Plan, ASharedNumberNeedsAMatch) {
  const std::vector<Rule> two = {{{7, kA}}, {{7, kB}}};
  EXPECT_THROW(plan_delete(two, 7, std::nullopt), InputError);
  EXPECT_THROW(plan_delete(two, 7, Match{}), InputError);
  EXPECT_THROW(plan_replace(two, 7, Match{}, 1), InputError);
  EXPECT_EQ(plan_delete(two, 7, kB), (Edit{Operation::kErase, {7, kB}}));
  EXPECT_THAT(plan_replace(two, 7, kB, 1), ElementsAre(Edit{Operation::kReplace, {7, kB}, 1}));
}

}  // namespace
}  // namespace gracetree::classifier
