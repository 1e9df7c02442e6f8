// Guards that stay in the tree, and scopes that overlap.
#include <deque>
#include <optional>

#include "host/os/steps.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

Options unattended(unsigned processors) {
  return {.heap_bytes = 1 << 20, .max_processors = processors, .housekeeping = false};
}

bool in_tree(const Domain& domain) { return domain.snapshot().nodes.front().children != 0; }

void guard_until_it_stays(Processor& self) {
  for (int tries = 0; tries < 100'000 && *self.watch().section != SafePointWatch::kReady; ++tries)
    const Guard guard(self);
}

TEST(Guards, ARareOneLeavesTheTreeAndAFrequentOneThenTouchesNoSharedLine) {
  const Domain domain = Domain::anonymous(unattended(64));
  Processor self(domain, "self");
  { const Guard guard(self); }
  EXPECT_FALSE(in_tree(domain));
  guard_until_it_stays(self);
  ASSERT_TRUE(in_tree(domain));
  static int accesses;
  accesses = 0;
  host::access_hook = [](const void*, host::Access) { ++accesses; };
  for (int i = 0; i < 1000; ++i) const Guard guard(self);
  host::access_hook = nullptr;
  EXPECT_EQ(accesses, 0);
}

TEST(Guards, ThousandsThatHaveStoppedAreEvictedByAWaiterOrAWriterAlone) {
  const Domain domain = Domain::anonymous(unattended(2048));
  std::deque<Processor> all;
  for (int i = 0; i < 2000; ++i) all.emplace_back(domain, "sleeper");
  for (Processor& self : all) guard_until_it_stays(self);
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
  EXPECT_FALSE(in_tree(domain));

  for (Processor& self : all) guard_until_it_stays(self);
  Processor writer(domain, "writer");
  ASSERT_EQ(writer.retire(writer.keep(writer.make<int>())), Status::ok);
  EXPECT_TRUE(eventually([&] { return writer.collect() == 0; }));
}

TEST(Guards, OneThatStaysFindsTheDoorClosed) {
  const Domain domain = Domain::anonymous(unattended(1));
  Processor self(domain, "self");
  guard_until_it_stays(self);
  ASSERT_TRUE(domain.change_membership({}, {Membership::State::fenced}));
  EXPECT_EQ(self.try_lock(), Status::timed_out);
}

// A guard, an Interrupt, a manual interrupt and a busy spell, two at a time, ended in the order that they
// began.
TEST(Guards, ScopesThatOverlapMakeOneSection) {
  const Domain domain = Domain::anonymous(unattended(1));
  Processor self(domain, "self");
  std::optional<Interrupt> trampoline;
  InterruptToken token{};
  using Step = std::function<void()>;
  const std::array<std::pair<Step, Step>, 4> scopes{
      {{[&] { self.lock(); }, [&] { self.unlock(); }},
       {[&] { trampoline.emplace(self); }, [&] { trampoline.reset(); }},
       {[&] { token = self.enter_interrupt(); }, [&] { self.exit_interrupt(token); }},
       {[&] { self.busy(); }, [&] { self.idle(); }}}};
  for (const auto& [first, second] :
       {std::pair{0, 1}, {1, 0}, {0, 2}, {2, 0}, {0, 3}, {3, 0}, {1, 3}, {3, 1}}) {
    SCOPED_TRACE(testing::Message() << first << second);
    scopes[first].first();
    const Ticket ticket = domain.start_grace_period();
    scopes[second].first();
    scopes[first].second();
    EXPECT_TRUE(self.in_section());
    EXPECT_FALSE(domain.poll(ticket));
    scopes[second].second();
    EXPECT_FALSE(self.in_section());
    EXPECT_EQ(domain.wait(ticket, kPatience), Status::ok);
  }
}

}  // namespace
}  // namespace gracetree::test
