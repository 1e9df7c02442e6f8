// Pins in several processes that are killed and paused, at each marked step and at random. The external
// checker judges every pin and free.
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <random>

#include "harness/runner/check_stream.hpp"
#include "host/os/steps.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

constexpr std::array kSteps = {
#include "marked_pin_steps.inc"
};
constexpr std::uint32_t kRules = 32;

struct Version {
  check::Tag tag;
  std::uint32_t rule;
};

struct Shared {
  std::array<Slot, kRules> slots;
  std::atomic<std::uint64_t> rounds;
  std::atomic<std::uint64_t> damaged;
};

enum class Bug : std::uint8_t { none, pin_ends_with_its_section };

const char* trap_step = nullptr;
std::atomic<int> trap_skips{0};

Options base_options() {
  return {.heap_bytes = 64 << 20, .max_processors = 16, .allow_pins = true, .log_reports = false};
}

template <class Body>
pid_t in_child(Body body) {
  const pid_t child = fork();
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  body();
  _exit(0);
}

bool has_stopped(pid_t child) {
  int status = 0;
  return waitpid(child, &status, WNOHANG | WUNTRACED) == child && WIFSTOPPED(status);
}

class PinScene : public testing::Test {
 protected:
  PinScene() {
    Processor self(domain_, "founder");
    for (std::uint32_t rule = 0; rule < kRules; ++rule)
      EXPECT_EQ(self.replace(shared_.slots[rule], self.make<Version>(check::original_tag(rule), rule)),
                Status::ok);
  }

  static Options quiet() {
    Options options = base_options();
    options.housekeeping = false;
    return options;
  }
  static Shared& shared_of(const Domain& domain) {
    return *reinterpret_cast<Shared*>(domain.region("shared", sizeof(Shared)).data());
  }
  check::Stream& stream() const {
    thread_local check::Stream own = session_.channel().attach();
    return own;
  }
  // For a child. Its frees go to the checker.
  Domain open(bool housekeeping, Kind& kind) const {
    Options options = base_options();
    options.housekeeping = housekeeping;
    options.on_free = [this](const Free& free) {
      stream().freed(reinterpret_cast<const Version*>(free.bytes.data())->tag);
    };
    Domain domain = Domain::open(name_.get(), options);
    kind = domain.register_kind("handled", {.run = [](const Free&) {}});
    return domain;
  }

  [[noreturn]] void work(bool housekeeping, Bug bug) const {
    Kind kind{};
    const Domain domain = open(housekeeping, kind);
    Shared& shared = shared_of(domain);
    Processor self(domain, "worker");
    std::mt19937 random(getpid());
    for (std::deque<std::pair<Pin, check::Tag>> held;; ++shared.rounds) {
      const std::uint32_t rule = random() % kRules;
      stream().wait_for_event_room(8);
      {
        const Guard section(self);
        const Ref old = shared.slots[rule].load();
        const check::Tag tag = domain.get<Version>(old)->tag;
        if (random() % 2 == 0) {
          held.emplace_back(self.pin(old), tag);
          stream().pinned(tag);
          if (bug == Bug::pin_ends_with_its_section) held.back().first.release();
        }
        Draft draft = self.make<Version>(session_.channel().new_tag(), rule);
        stream().replace_begins(rule, draft.as<Version>()->tag, 0);
        const Disposal disposal{.kind = random() % 8 == 0 ? kind : Kind::heap};
        const Status status = self.replace(shared.slots[rule], old, draft, {.disposal = disposal});
        status == Status::ok ? stream().replace_done(tag) : stream().replace_refused();
      }
      self.collect();
      // Now and then all go, so that the table's extent can shrink.
      for (const std::size_t kept = random() % 200 == 0 ? 0 : 60; held.size() > kept;
           held.erase(held.begin())) {
        std::swap(held.front(), held[random() % held.size()]);
        const auto& [pin, tag] = held.front();
        if (bug == Bug::none && (!pin || pin.as<Version>()->tag != tag)) ++shared.damaged;
        stream().unpinned(tag);
      }
      std::this_thread::sleep_for(50us);
    }
  }

  // The child stops itself at the step, if there is one.
  pid_t start(bool housekeeping, const char* step = nullptr, int skips = 0, Bug bug = Bug::none) {
    return in_child([&] {
      trap_step = step;
      trap_skips = skips;
      host::step_hook = [](const char* reached) {
        if (trap_step != nullptr && std::strcmp(reached, trap_step) == 0 && trap_skips-- == 0) raise(SIGSTOP);
      };
      work(housekeeping, bug);
    });
  }
  void end(pid_t child) {
    session_.process_dying(child);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    session_.process_dead(child);
  }
  void die_with_pins() {
    const pid_t holder = in_child([&] {
      Processor self(Domain::open(name_.get(), quiet()), "holder");
      std::vector<Pin> pins;
      for (const Slot& slot : shared_of(self.domain()).slots) {
        const Guard section(self);
        stream().pinned(pins.emplace_back(self.pin(slot.load())).as<Version>()->tag);
      }
      raise(SIGSTOP);
    });
    waitpid(holder, nullptr, WUNTRACED);
    end(holder);
  }
  bool work_goes_on(std::uint64_t rounds) const {
    return eventually([&, before = shared_.rounds.load()] { return shared_.rounds > before + rounds; });
  }

  // After every worker has been killed with its pins: a new process must free all that they left.
  check::Verdict audit() {
    const pid_t auditor = in_child([&] {
      Kind kind{};
      const Domain domain = open(true, kind);
      eventually([&] {
        const Census census = domain.census();
        return domain.barrier(100ms) == Status::ok && domain.snapshot().processors.empty() &&
               census.bytes == kRules * sizeof(Version) && domain.snapshot().pins == 0;
      });
      for (const Slot& slot : shared_of(domain).slots)
        stream().still_live(domain.get<Version>(slot.load())->tag);
      raise(SIGSTOP);
    });
    waitpid(auditor, nullptr, WUNTRACED);
    end(auditor);
    EXPECT_EQ(domain_.census().bytes, kRules * sizeof(Version));
    EXPECT_EQ(domain_.snapshot().pins, 0);
    EXPECT_EQ(domain_.counters().retired_bytes, 0);
    EXPECT_EQ(shared_.damaged, 0);
    return session_.finish();
  }
  void expect_sound() {
    const check::Verdict verdict = audit();
    EXPECT_TRUE(verdict.ok()) << testing::PrintToString(verdict.findings);
    EXPECT_GT(verdict.ran_once, 100);
  }

  ScratchName name_;
  check::Session session_{{.rules = kRules, .streams = 256}};
  Domain domain_ = Domain::open(name_.get(), quiet());
  Shared& shared_ = shared_of(domain_);
};

class AtEachPinStep : public PinScene, public testing::WithParamInterface<std::tuple<const char*, int>> {};

TEST_P(AtEachPinStep, EveryFreeRunsOnceAndNoneUnderAPin) {
  const auto [step, signal] = GetParam();
  for (const int skips : {0, 2}) {
    // The victim is the only housekeeper at first, and has a dead process's pins to clear.
    die_with_pins();
    const pid_t victim = start(true, step, skips);
    ASSERT_TRUE(eventually([&] { return has_stopped(victim); })) << "the step was never reached";
    const pid_t neighbour = start(true);
    EXPECT_TRUE(work_goes_on(4000));  // which takes over one roll call
    signal == SIGKILL ? end(victim) : static_cast<void>(kill(victim, signal));
    EXPECT_TRUE(work_goes_on(1000));
    if (signal != SIGKILL) end(victim);
    end(neighbour);
  }
  expect_sound();
}

INSTANTIATE_TEST_SUITE_P(Pins, AtEachPinStep,
                         testing::Combine(testing::ValuesIn(kSteps), testing::Values(SIGKILL, SIGCONT)),
                         [](const auto& each) {
                           std::string name = std::get<0>(each.param);
                           std::ranges::replace(name, '.', '_');
                           return name + (std::get<1>(each.param) == SIGKILL ? "_killed" : "_paused");
                         });

TEST_F(PinScene, RandomKillsAndPausesBreakNothing) {
  std::mt19937 random(1);
  std::array workers = {start(true), start(true), start(false)};
  for (int fault = 0; fault < 100; ++fault) {
    pid_t& worker = workers[random() % workers.size()];
    ASSERT_TRUE(work_goes_on(random() % 300));
    kill(worker, SIGSTOP);
    ASSERT_TRUE(work_goes_on(random() % 100));
    kill(worker, SIGCONT);
    if (random() % 2 == 0) end(std::exchange(worker, start(true)));
  }
  for (const pid_t worker : workers) end(worker);
  expect_sound();
}

TEST_F(PinScene, TheCheckerCatchesAPinThatEndsWithItsSection) {
  const pid_t worker = start(true, nullptr, 0, Bug::pin_ends_with_its_section);
  ASSERT_TRUE(work_goes_on(1000));
  end(worker);
  EXPECT_THAT(audit().findings, testing::Contains(testing::HasSubstr("had a pin on it")));
}

TEST_F(PinScene, AnImportFreesWhatTheDeadHadPinned) {
  const pid_t worker = start(true);
  ASSERT_TRUE(work_goes_on(500));
  end(worker);
  const std::string file = testing::TempDir() + name_.get() + ".export";
  domain_ = Domain::anonymous(quiet());
  Domain::export_to(name_.get(), file);
  Domain::remove(name_.get());
  Domain::import_from(file, name_.get());
  std::filesystem::remove(file);
  const Domain imported = Domain::open(name_.get(), base_options());
  imported.register_kind("handled", {.run = [](const Free&) {}});
  EXPECT_TRUE(eventually([&] { return imported.census().bytes == kRules * sizeof(Version); }));
  EXPECT_TRUE(eventually([&] { return imported.snapshot().pins == 0; }));
}

TEST_F(PinScene, AForkedChildDoesNotReleaseItsParentsPin) {
  Processor self(domain_, "parent");
  const Guard section(self);
  Pin pin = self.pin(shared_.slots[0].load());
  waitpid(in_child([&] { pin.release(); }), nullptr, 0);
  EXPECT_EQ(domain_.snapshot().pins, 1);
}

TEST(PinsAndDomains, ClosingADomainUnderItsPinEndsTheProgram) {
  const auto close_early = [] {
    Pin pin;
    const Domain domain = Domain::anonymous(base_options());
    Processor self(domain, "self");
    const Guard section(self);
    pin = self.pin(self.keep(self.make<int>(1)));
  };
  EXPECT_DEATH(close_early(), "one of its pins was still held");
}

}  // namespace
}  // namespace gracetree::test
