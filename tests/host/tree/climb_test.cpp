// Climbers that are overtaken at their worst moments, and words that age.
#include <cstring>
#include <random>

#include "host/segment/tracker.hpp"
#include "host/support.hpp"

namespace gracetree::host {
namespace {

const char* held_step = nullptr;
std::function<void()> others;

// Sixteen places under four levels of two. No housekeeper runs, and nobody descends unless a test does.
class Climb : public testing::Test {
 protected:
  void TearDown() override {
    step_hook = nullptr;
    EXPECT_FALSE(std::exchange(others, {})) << "the step was never reached";
  }

  static void at(const char* step, std::function<void()> meanwhile) {
    held_step = step;
    others = std::move(meanwhile);
    step_hook = [](const char* reached) {
      if (others && std::strcmp(reached, held_step) == 0) std::exchange(others, {})();
    };
  }

  void enter(std::uint32_t place, std::uint64_t flags = 0) const {
    tree_.record_of(ActorId{place}).section = SectionState::kIn;
    tree_.activate(ActorId{place}, flags);
    tree_.link(ActorId{place});
  }
  void leave(std::uint32_t place) const { tree_.leave(ActorId{place}); }
  void report(std::uint32_t place) const {
    Word& word = tree_.word_of(ActorId{place});
    tree_.report(word, tree_.started(), word.load() & ChildWord::kAdvice);
  }
  Ticket start() const {
    tree_.start(tree_.started().next());
    return tree_.started();
  }
  bool over(Ticket ticket) const { return tree_.completed() >= ticket; }

  Tracker tracker_{{},
                   {.heap_bytes = 1, .max_processors = 16, .fanout = 2, .first_ticket = Ticket{bit(48) - 3}}};
  const Tree& tree_ = tracker_.tree;
};

TEST_F(Climb, TheLastReportEndsTheGracePeriodAcrossTheWrapOfMarks) {
  for (std::uint32_t place = 0; place < 16; ++place) enter(place);
  for (std::uint32_t last = 0; last < 16; ++last) {
    const Ticket ticket = start();
    for (std::uint32_t place = 0; place < 16; ++place) {
      if (place != last) report(place);
    }
    EXPECT_FALSE(over(ticket));
    report(last);
    EXPECT_TRUE(over(ticket));
  }
}

// Whichever are in the tree, whichever of those climb, and in whatever order they report and leave.
TEST_F(Climb, AGracePeriodEndsWithItsLastReaderWhetherOrNotReadersClimb) {
  std::mt19937 random(std::random_device{}());
  std::vector<std::uint32_t> inside;
  for (int round = 0; round < 5000; ++round) {
    for (int entrants = 0; entrants < 4; ++entrants) {
      const std::uint32_t place = random() % 16;
      if (std::ranges::count(inside, place) != 0) continue;
      enter(place, random() % 2 == 0 ? ChildWord::kUnclimbed : 0);
      inside.push_back(place);
    }
    const Ticket ticket = start();
    std::ranges::shuffle(inside, random);
    for (const std::uint32_t place : std::exchange(inside, {})) {
      ASSERT_FALSE(over(ticket));
      if (random() % 3 == 0) {
        leave(place);
      } else {
        report(place);
        inside.push_back(place);
      }
    }
    ASSERT_TRUE(over(ticket));
  }
}

TEST_F(Climb, WithTooManyToGatherADescentEndsTheGracePeriod) {
  constexpr std::uint32_t kPlaces = 4 * Tree::kMostGathered;
  Tracker wide{{}, {.heap_bytes = 1, .max_processors = kPlaces, .fanout = 2}};
  for (std::uint32_t place = 0; place < kPlaces; ++place) {
    wide.tree.record_of(ActorId{place}).section = SectionState::kIn;
    wide.tree.activate(ActorId{place}, ChildWord::kUnclimbed);
    wide.tree.link(ActorId{place});
  }
  const Ticket ticket = wide.tree.started().next();
  wide.tree.start(ticket);
  for (std::uint32_t place = 0; place < kPlaces; ++place) {
    EXPECT_LT(wide.tree.completed(), ticket);
    wide.tree.report(wide.tree.word_of(ActorId{place}), ticket, ChildWord::kUnclimbed);
  }
  EXPECT_EQ(wide.grace.wait(ticket, Urgency::normal, test::kPatience), Status::ok);
}

// However many come and go under a paused leaver, with or without their count reaching its top.
TEST_F(Climb, ALateLeaverNeverHidesAnEntrant) {
  for (int visits = 0; visits < 70; ++visits) {
    SCOPED_TRACE(visits);
    enter(0);
    at("leave.summed", [&] {
      at("leave.summed", [&] {  // the second look, with `linked` clear
        for (int i = 0; i < visits; ++i) {
          enter(1);
          leave(1);
        }
        enter(1);
      });
    });
    leave(0);
    const Ticket ticket = start();
    EXPECT_FALSE(over(ticket));
    leave(1);
    EXPECT_TRUE(over(ticket));
  }
}

TEST_F(Climb, AnEntrantDoesNotTrustOneThatIsPausedAboveIt) {
  at("enter.climbed", [&] {
    enter(1);
    EXPECT_FALSE(over(start()));
  });
  enter(0);
}

TEST_F(Climb, AStarterThatWasPausedLeavesNoCopyBehind) {
  at("grace.started", [&] { start(); });
  const Ticket newest = start();
  EXPECT_EQ(tree_.copy_for(ActorId{15}).load(), newest);
}

TEST_F(Climb, ADescentFinishesTheClimbOfAPausedReporter) {
  enter(0);
  const Ticket ticket = start();
  at("report.made", [&] {
    EXPECT_FALSE(over(ticket));
    EXPECT_EQ(tracker_.grace.wait(ticket, Urgency::normal, test::kPatience), Status::ok);
  });
  report(0);
  EXPECT_FALSE(over(start()));
}

TEST_F(Climb, AWordThatHasBeenIdleForHalfAWrapDoesNotSeemAhead) {
  enter(0);
  leave(0);
  for (int quarter = 0; quarter < 3; ++quarter) {
    tree_.start(Ticket{tree_.started().number() + bit(46)});
    ASSERT_TRUE(over(tree_.started()));
  }
  enter(0);
  const Ticket ticket = start();
  EXPECT_FALSE(over(ticket));
  report(0);
  EXPECT_TRUE(over(ticket));
}

TEST_F(Climb, DescentsKeepToTheirBudgetAndTogetherFindEveryLateReader) {
  for (std::uint32_t place = 0; place < 16; ++place) enter(place);
  std::vector<std::uint32_t> late;
  Descent descent{.ticket = start(),
                  .on_late = [&](const LateReader& reader) { late.push_back(index_of(reader.id)); }};
  report(4);
  do {
    const std::size_t before = late.size();
    descent.budget = 3;
    descent.run(tree_);
    EXPECT_LE(late.size() - before, 3);
  } while (descent.from != 0);
  EXPECT_EQ(late, (std::vector<std::uint32_t>{0, 1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}));
}

}  // namespace
}  // namespace gracetree::host
