#include <gmock/gmock.h>

#include <csignal>

#include "gracetree/gracetree.h"
#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

class CApi : public DomainTest {
 protected:
  void SetUp() override {
    gracetree_options options{
        .retired_limit = 1 << 20, .directory = directory_.c_str(), .context = &reports_};
    options.on_report = [](const gracetree_report* report, void* reports) {
      EXPECT_STREQ(report->kind, "stall");
      static_cast<Reports*>(reports)->add({.name = report->name, .thread = report->thread});
    };
    domain_ = gracetree_open(kName, &options);
    ASSERT_NE(domain_, nullptr) << gracetree_last_error();
    self_ = gracetree_register(domain_, "c-thread");
    slot_ = gracetree_root(domain_, "slot");
  }
  void TearDown() override {
    gracetree_unregister(self_);
    gracetree_close(domain_);
  }

  void* draft(int value, std::size_t bytes = sizeof(int)) {
    void* block = nullptr;
    EXPECT_EQ(gracetree_allocate(self_, bytes, &block), GRACETREE_OK);
    return new (block) int(value);
  }
  const int* read() const { return static_cast<const int*>(gracetree_read(self_, slot_)); }

  gracetree_domain* domain_ = nullptr;
  gracetree_processor* self_ = nullptr;
  gracetree_slot* slot_ = nullptr;
};

TEST_F(CApi, SharesADomainWithCpp) {
  ASSERT_EQ(gracetree_replace(self_, slot_, draft(7)), GRACETREE_OK);
  Processor other(open_as_guest(), "cpp");
  Slot& slot = other.domain().root("slot");
  const Guard guard(other);
  EXPECT_EQ(*other.read<int>(slot), 7);

  Draft tagged = other.make<int>(8);
  tagged.set_tag(0xffff);
  ASSERT_EQ(other.replace(slot, std::move(tagged)), Status::ok);
  gracetree_lock(self_);
  EXPECT_EQ(*read(), 8);
  gracetree_unlock(self_);
}

TEST_F(CApi, TheInlinedSafePointEndsTheGracePeriod) {
  gracetree_busy(self_);
  for (int round = 0; round < 3; ++round) {
    const std::uint64_t ticket = gracetree_start_grace_period(domain_);
    EXPECT_FALSE(eventually([&] { return gracetree_poll(domain_, ticket); }, 50ms));
    gracetree_quiescent(self_);
    EXPECT_TRUE(eventually([&] { return gracetree_poll(domain_, ticket); }));
  }
}

TEST_F(CApi, ReplacesConditionallyAndErases) {
  gracetree_busy(self_);
  EXPECT_EQ(read(), nullptr);
  ASSERT_EQ(gracetree_replace_if(self_, slot_, nullptr, draft(1)), GRACETREE_OK);
  void* second = draft(2);
  EXPECT_EQ(gracetree_replace_if(self_, slot_, nullptr, second), GRACETREE_CONFLICT);
  EXPECT_EQ(gracetree_replace_if(self_, slot_, read(), second), GRACETREE_OK);
  EXPECT_EQ(*read(), 2);
  EXPECT_EQ(gracetree_replace(self_, slot_, second), GRACETREE_INVALID);  // no longer a draft
  EXPECT_EQ(gracetree_replace(self_, slot_, nullptr), GRACETREE_OK);
  EXPECT_EQ(read(), nullptr);
  EXPECT_EQ(gracetree_barrier(self_), GRACETREE_OK);
  EXPECT_EQ(open_as_guest().census().bytes, 0);
}

TEST_F(CApi, ARefusedDraftIsStillTheCallers) {
  gracetree_lock(self_);
  void* last = nullptr;
  gracetree_status status = GRACETREE_OK;
  while (status == GRACETREE_OK) status = gracetree_replace(self_, slot_, last = draft(5, 4096));
  EXPECT_EQ(status, GRACETREE_OVER_LIMIT);
  EXPECT_EQ(gracetree_synchronize(self_), GRACETREE_IN_SECTION);
  gracetree_unlock(self_);
  EXPECT_EQ(gracetree_barrier(self_), GRACETREE_OK);
  EXPECT_EQ(gracetree_replace(self_, slot_, last), GRACETREE_OK);
}

TEST_F(CApi, DraftsAreLimitedAndCanBeDiscarded) {
  void* block = nullptr;
  void* last = nullptr;
  EXPECT_EQ(gracetree_allocate(self_, 0, &block), GRACETREE_INVALID);
  for (std::size_t i = 0; i < kMaxDrafts; ++i) last = draft(0);
  EXPECT_EQ(gracetree_allocate(self_, 8, &block), GRACETREE_INVALID);
  gracetree_discard(self_, last);
  EXPECT_EQ(gracetree_allocate(self_, 8, &block), GRACETREE_OK);
}

TEST_F(CApi, CallbacksAndKindsWaitForASectionAndRunOnce) {
  static std::atomic<int> sum;
  sum = 0;
  const gracetree_kind_handler handler{
      .run = [](std::uint64_t, const void* payload, std::size_t,
                void*) { sum += *static_cast<const int*>(payload); },
      .already_ran = [](std::uint64_t, const void*, std::size_t, void*) { return false; }};
  const std::uint8_t kind = gracetree_register_kind(domain_, "add", &handler);
  ASSERT_NE(kind, 0) << gracetree_last_error();

  gracetree_lock(self_);
  const int ten = 10;
  ASSERT_EQ(gracetree_defer(self_, kind, &ten, sizeof ten), GRACETREE_OK);
  ASSERT_EQ(gracetree_call(
                domain_, [](void*) { ++sum; }, nullptr, 8),
            GRACETREE_OK);
  std::this_thread::sleep_for(kLongEnough);
  EXPECT_EQ(sum, 0);
  gracetree_unlock(self_);
  EXPECT_EQ(gracetree_barrier(self_), GRACETREE_OK);
  EXPECT_EQ(sum, 11);
}

TEST_F(CApi, AnInterruptHoldsTheGracePeriodAndIsNamedIfItStalls) {
  std::function<void()> body = [&] {
    const std::uint64_t ticket = gracetree_start_grace_period(domain_);
    const auto report = reports_.await(ReportKind::stall, "c-thread", Clock::now() + kNamingLimit);
    ASSERT_TRUE(report);
    EXPECT_EQ(report->thread, gettid());
    EXPECT_FALSE(gracetree_poll(domain_, ticket));
  };
  gracetree_interrupt(
      self_, [](void* call) { (*static_cast<std::function<void()>*>(call))(); }, &body);
  EXPECT_EQ(gracetree_synchronize_expedited(self_), GRACETREE_OK);
}

TEST_F(CApi, ASignalHandlerMayLockInsideAnInterrupt) {
  static gracetree_processor* self;
  static gracetree_domain* domain;
  static std::uint64_t ticket;
  static bool ended_early;
  self = self_;
  domain = domain_;
  const auto earlier = std::signal(SIGUSR1, [](int) {
    const auto body = [](void*) {
      gracetree_lock(self);
      ticket = gracetree_start_grace_period(domain);
      gracetree_unlock(self);
      ended_early = gracetree_poll(domain, ticket);
    };
    gracetree_interrupt(self, body, nullptr);
  });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  std::ignore = std::signal(SIGUSR1, earlier);
  EXPECT_FALSE(ended_early);
  EXPECT_EQ(gracetree_synchronize(self_), GRACETREE_OK);
  EXPECT_TRUE(gracetree_poll(domain_, ticket));
}

TEST_F(CApi, ReserveTakesMemoryAhead) {
  constexpr std::size_t kBytes = 32 << 20;
  const std::uint64_t before = Domain::list(directory_).front().resident_bytes;
  ASSERT_TRUE(gracetree_reserve(domain_, kBytes)) << gracetree_last_error();
  EXPECT_GE(Domain::list(directory_).front().resident_bytes, before + kBytes);
}

TEST_F(CApi, FailuresHaveMessages) {
  EXPECT_EQ(gracetree_open("no/slashes", nullptr), nullptr);
  EXPECT_THAT(gracetree_last_error(), ::testing::HasSubstr("name"));
  EXPECT_EQ(gracetree_register(domain_, std::string(kMaxNameBytes + 1, 'x').c_str()), nullptr);
  EXPECT_EQ(gracetree_status_text(GRACETREE_OVER_LIMIT), to_string(Status::over_limit));
  EXPECT_FALSE(gracetree_remove("absent", directory_.c_str()));
  EXPECT_TRUE(gracetree_remove(kName, directory_.c_str()));
}

}  // namespace
}  // namespace gracetree::scenario
