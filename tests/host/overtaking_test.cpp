// A thread is held at one step while others finish its work and reuse what it was looking at.
#include <cstring>
#include <latch>
#include <thread>

#include "host/free/adopter.hpp"
#include "host/free/freer.hpp"
#include "host/support.hpp"

namespace gracetree::host {
namespace {

const char* held_step = nullptr;
std::function<void()> others;

class Overtaken : public testing::Test {
 protected:
  void TearDown() override {
    step_hook = nullptr;
    EXPECT_FALSE(std::exchange(others, {})) << "the step was never reached";
    for (const Place place : places_) tracker_.roster.leave(place);
  }

  // Runs `meanwhile` when the step is next reached.
  static void at(const char* step, std::function<void()> meanwhile) {
    held_step = step;
    others = std::move(meanwhile);
    step_hook = [](const char* reached) {
      if (others && std::strcmp(reached, held_step) == 0) std::exchange(others, {})();
    };
  }

  Place enter(Role role) { return tracker_.roster.join(role, to_name("test", "a name")).value(); }
  Place join(Role role) { return places_.emplace_back(enter(role)); }

  BlockVersion live_block() {
    Allocator allocator{};
    Racy<BlockVersion> record;
    EXPECT_EQ(tracker_.heap.allocate(0, allocator, record), Status::ok);
    const BlockVersion draft = record.load();
    tracker_.heap.advance(draft, Use::live);
    return {draft.block, draft.state.then(Use::live)};
  }

  // A queue whose only free is due.
  Queue& queue_one() {
    Appender appender(tracker_, join(Role::processor));
    Appender::Lane& lane = *appender.reserve(Kind::heap, 1);
    const BlockVersion block = live_block();
    appender.append(lane, {}, FreeId{1}, tracker_.tree.completed(), {&block, 1});
    return *lane.queue;
  }

  // Another thread runs that free. The owner comes round the ring, and writes an entry up to its ticket.
  void half_overwrite(Queue& queue, BlockVersion not_due) {
    ASSERT_EQ(Freer(tracker_, join(Role::service).id).drain(queue, tracker_.tree.completed()), 1U);
    Entry torn = queue.entries[0].load();
    torn.target = torn.target.of(not_due.block);
    torn.state = not_due.state;
    queue.entries[0].store(torn);
  }

  static Options one_processor() {
    Options options = test::small_domain();
    options.max_processors = 1;
    return options;
  }

  Tracker tracker_{{}, one_processor()};

 private:
  std::vector<Place> places_;
};

TEST_F(Overtaken, AnAdopterLeavesThePlacesNextThreadInItsSection) {
  ActorId id{};
  const auto begin_section = [&] {
    tracker_.tree.record_of(id).section = SectionState::kIn;
    tracker_.tree.activate(id, 0);
    tracker_.tree.link(id);
  };
  std::thread([&] {
    id = enter(Role::processor).id;
    begin_section();
  }).join();
  at("adopt.judged", [&] {
    ASSERT_TRUE(Adopter(tracker_, join(Role::service)).adopt_if_dead(id, false));
    ASSERT_EQ(join(Role::processor).id, id);
    begin_section();
  });
  EXPECT_TRUE(Adopter(tracker_, join(Role::service)).adopt_if_dead(id, false));
  EXPECT_EQ(tracker_.grace.wait(tracker_.grace.ticket(), Urgency::normal, 1ms), Status::timed_out);
}

TEST_F(Overtaken, AFreerIgnoresAHalfWrittenEntry) {
  Queue& queue = queue_one();
  const BlockVersion not_due = live_block();
  at("free.counted", [&] { half_overwrite(queue, not_due); });
  EXPECT_EQ(Freer(tracker_, join(Role::service).id).drain(queue, tracker_.tree.completed()), 0U);
  EXPECT_EQ(tracker_.heap.state(not_due.block), not_due.state);
}

TEST_F(Overtaken, APeekIgnoresAHalfWrittenEntry) {
  Queue& queue = queue_one();
  at("queue.peeking", [&] { half_overwrite(queue, live_block()); });
  EXPECT_FALSE(Queues::peek(queue, 0));
}

// Killed there, the leaver would have the kernel mark a successor that has its id in another pid namespace.
TEST_F(Overtaken, APlaceIsNotTakenUntilItsLeaverIsOutOfTheUnlock) {
  const auto another_thread_joins = [&] {
    bool joined = false;
    std::thread([&] {
      const auto place = tracker_.roster.join(Role::processor, to_name("successor", "a name"));
      joined = place.has_value();
      if (place) tracker_.roster.leave(*place);
    }).join();
    return joined;
  };
  const Place place = enter(Role::processor);
  at("turnstile.opening", [&] { EXPECT_FALSE(another_thread_joins()); });
  tracker_.roster.leave(place);
  EXPECT_TRUE(another_thread_joins());
}

TEST_F(Overtaken, AListOfReadersHasABusyProcessorThatLeavesAWaitAndIdlesUnderAGuard) {
  const Domain domain =
      Domain::anonymous({.heap_bytes = 4 << 20, .max_processors = 8, .housekeeping = false});
  Processor holder(domain, "holder", Admission::exempt);
  holder.lock();
  std::latch busy(1), guarded(1), listed(1);
  const std::jthread reader([&] {
    Processor self(domain, "reader");
    self.busy();
    busy.count_down();
    EXPECT_EQ(self.synchronize(), Status::ok);
    const Guard guard(self);
    self.idle();
    guarded.count_down();
    listed.wait();
  });
  busy.wait();
  EXPECT_TRUE(domain.change_membership({}, {Membership::State::leaving}));
  while (domain.readers().at(0).in_section) std::this_thread::yield();
  static thread_local std::function<void()> meanwhile;
  meanwhile = [&] {
    holder.unlock();
    guarded.wait();
  };
  step_hook = [](const char* reached) {
    if (std::strcmp(reached, "survey.section_read") == 0 && meanwhile) std::exchange(meanwhile, {})();
  };
  EXPECT_EQ(domain.readers().size(), 1U);
  listed.count_down();
}

}  // namespace
}  // namespace gracetree::host
