// Guards that stay in the tree, and scopes that overlap.
#include <optional>

#include "host/os/steps.hpp"
#include "host/tree/guards.hpp"

namespace gracetree::test {
namespace {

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
