// Kills or pauses a process at each marked step of extents, structures and sweeps, while another process
// builds, edits and checks structures in the same small heap.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "host/free/sweep.hpp"
#include "host/segment/attachment.hpp"
#include "host/support.hpp"
#include "host/write/series.hpp"

namespace gracetree::test {
namespace {

constexpr std::array kSteps = {
#include "marked_heap_steps.inc"
};
constexpr std::size_t kMiB = 1 << 20;

struct Root {
  Structure structure;
  std::uint64_t stamp;  // is in every block
  Ref extent;
  std::array<Slot, 300> nodes;
};

struct Tally {
  std::atomic<std::uint64_t> stamps;
  std::atomic<std::uint64_t> rounds;
  std::atomic<std::uint64_t> damaged;
  std::atomic<bool> stopped;
};

Domain open(const std::string& name, bool housekeeping) {
  return Domain::open(
      name,
      {.heap_bytes = 128 * kMiB, .max_processors = 8, .housekeeping = housekeeping, .log_reports = false});
}

Tally& tally_of(const Domain& domain) {
  return *reinterpret_cast<Tally*>(domain.region("tally", sizeof(Tally)).data());
}

// Leaves the slot as it was if the heap is full.
void publish(Processor& self, Slot& slot) {
  Draft draft = self.make<Root>();
  if (!draft || self.begin_structure(draft, draft.as<Root>()->structure) != Status::ok) return;
  Root& root = *draft.as<Root>();
  root.stamp = ++tally_of(self.domain()).stamps;
  Builder builder(self, root.structure);
  const Block extent = builder.add_extent(3 * kMiB);
  if (!extent) return;
  root.extent = extent.ref;
  extent.as<std::uint64_t>()[0] = extent.as<std::uint64_t>()[2 * kMiB / 8] = root.stamp;
  for (Slot& node : root.nodes) {
    const Block block = builder.add(1024);
    if (!block) return;
    *block.as<std::uint64_t>() = root.stamp;
    new (&node) Slot(block.ref);
  }
  static_cast<void>(self.replace(slot, std::move(draft)));
}

void edit_and_check(Processor& self, Slot& slot) {
  const Domain& domain = self.domain();
  const Guard guard(self);
  Root* root = domain.get<Root>(slot.load());
  if (root == nullptr) return;
  if (Draft draft = self.allocate(1024, root->structure)) {
    *draft.as<std::uint64_t>() = root->stamp;
    static_cast<void>(self.replace(root->nodes[0], std::move(draft)));
  }
  const auto* extent = domain.get<std::uint64_t>(root->extent);
  bool sound = extent[0] == root->stamp && extent[2 * kMiB / 8] == root->stamp;
  // A block that was swept too early is intact until it is reused, but is no longer live.
  const host::Heap& heap = host::Attachment::of(domain).tracker.heap;
  for (const Slot& node : root->nodes) {
    const Ref ref = node.load();
    const std::optional<host::BlockId> block = heap.locate(ref);
    sound = sound && *domain.get<std::uint64_t>(ref) == root->stamp && block &&
            heap.state(*block).use() != host::Use::free;
  }
  if (!sound) ++tally_of(domain).damaged;
}

// What the sweeper does to a span that has been empty for seconds.
void hollow_empty_spans(const Domain& domain) {
  host::Tracker& tracker = host::Attachment::of(domain).tracker;
  const auto place = tracker.roster.join(host::Role::service, host::to_name("sweeper", ""));
  if (!place) return;
  for (std::uint32_t span = 0; span < tracker.heap.frontier().spans; ++span)
    tracker.heap.hollow(span, place->id, tracker.roster.actor(place->id).drafts[0]);
  tracker.roster.leave(*place);
}

void work(const Domain& domain) {
  Processor self(domain, "worker");
  Tally& tally = tally_of(domain);
  for (Slot& slot = domain.root("structure"); !tally.stopped; ++tally.rounds) {
    publish(self, slot);
    edit_and_check(self, slot);
    self.barrier(20ms);
    if (tally.rounds % 3 == 0) hollow_empty_spans(domain);
    edit_and_check(self, slot);
  }
}

const char* trap_step = nullptr;
std::atomic<int> trap_skips{0};

// The child stops itself at the step, if there is one.
pid_t start_worker(const std::string& name, const char* step, int skips) {
  const pid_t child = fork();
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  trap_step = step;
  trap_skips = skips;
  if (step != nullptr) {
    host::step_hook = [](const char* reached) {
      if (std::strcmp(reached, trap_step) == 0 && trap_skips-- == 0) raise(SIGSTOP);
    };
  }
  work(open(name, step == nullptr));
  _exit(0);
}

class AtEachHeapStep : public ::testing::TestWithParam<std::tuple<const char*, int>> {};

TEST_P(AtEachHeapStep, NothingIsLeakedDamagedOrBlocked) {
  const auto [step, signal] = GetParam();
  for (const int skips : {0, 3}) {
    const ScratchName name;
    const Domain domain = open(name.get(), false);
    Tally& tally = tally_of(domain);
    const pid_t neighbour = start_worker(name.get(), nullptr, 0);
    const pid_t victim = start_worker(name.get(), step, skips);
    int status = 0;
    ASSERT_TRUE(eventually([&] { return waitpid(victim, &status, WNOHANG | WUNTRACED) == victim; }))
        << "the step was never reached";
    ASSERT_TRUE(WIFSTOPPED(status));
    const auto others_go_on = [&, before = tally.rounds.load()](std::uint64_t rounds) {
      return eventually([&] { return tally.rounds > before + rounds; });
    };
    EXPECT_TRUE(others_go_on(8));
    kill(victim, signal);
    EXPECT_TRUE(others_go_on(16));
    tally.stopped = true;
    EXPECT_TRUE(waitpid(neighbour, &status, 0) == neighbour && status == 0);
    EXPECT_TRUE(waitpid(victim, &status, 0) == victim && (status == 0 || signal == SIGKILL));

    const Domain keeper = open(name.get(), true);
    Processor self(keeper, "auditor");
    Slot& slot = keeper.root("structure");
    edit_and_check(self, slot);
    EXPECT_EQ(tally.damaged, 0);
    ASSERT_EQ(self.erase(slot, slot.load()), Status::ok);
    EXPECT_TRUE(eventually([&] { return self.barrier(1s) == Status::ok && keeper.census().bytes == 0; }));
    // Every span and every record can be had again.
    EXPECT_TRUE(
        eventually([&] { return static_cast<bool>(self.allocate_extent(126 * kMiB, {}, Backing::later)); }));
    const Draft root = self.allocate(1);
    std::size_t begun = 0;
    EXPECT_TRUE(eventually([&] {
      for (Structure structure{}; self.begin_structure(root, structure) == Status::ok;) ++begun;
      return begun == kMaxStructures;
    }));
  }
}

void die_in_a_series(const Domain& domain, const char* step) {
  Processor self(domain, "victim");
  Slot& slot = domain.root("slot");
  trap_step = step;
  trap_skips = std::strcmp(step, "queue.published") == 0 ? 0 : 2;  // which a series reaches once
  host::step_hook = [](const char* reached) {
    if (std::strcmp(reached, trap_step) == 0 && trap_skips-- == 0) raise(SIGKILL);
  };
  const Guard section(self);
  host::Series series(self);
  std::array<Draft, 5> drafts;
  series.allocate(std::array<std::uint32_t, 5>{64, 64, 256, 64, 64}, Structure::none, drafts);
  for (std::uint64_t gate = 0; Draft & draft : drafts)
    std::ignore = series.replace(slot, slot.load(), draft, {.gate = ++gate});
}

TEST(Series, AKillAtAnyStepLeavesOnlyTheBlockInTheSlot) {
  for (const char* step :
       {"allocate.recorded", "allocate.claimed", "replace.admitted", "replace.prepared", "replace.swapped",
        "replace.kept", "queue.written", "replace.queued", "queue.published"}) {
    SCOPED_TRACE(step);
    const ScratchName name;
    const Domain untended = open(name.get(), false);
    Slot& slot = untended.root("slot");
    const pid_t victim = fork();
    if (victim == 0) {
      const Domain own = open(name.get(), false);
      Processor first(own, "first");
      std::ignore = first.replace(own.root("slot"), first.allocate(64));
      die_in_a_series(own, step);
      _exit(0);
    }
    int status = 0;
    ASSERT_TRUE(waitpid(victim, &status, 0) == victim && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
    const Domain keeper = open(name.get(), true);
    keeper.open_gate(5);
    EXPECT_TRUE(eventually([&] { return keeper.census().bytes == keeper.block_bytes(slot.load()); }));
    const host::Heap& heap = host::Attachment::of(keeper).tracker.heap;
    EXPECT_EQ(heap.state(heap.locate(slot.load()).value()).use(), host::Use::live);
  }
}

// While a sweep is held at the step, another finishes it, and a new structure takes its record and its spans.
TEST(Sweep, OneThatIsOvertakenFreesNothingOfTheNextStructure) {
  static std::function<void()> overtake;
  for (const char* step : {"sweep.begun", "sweep.checked", "sweep.ending"}) {
    const Domain domain =
        Domain::anonymous({.heap_bytes = 8 * kMiB, .max_processors = 8, .housekeeping = false});
    host::Tracker& tracker = host::Attachment::of(domain).tracker;
    Processor self(domain, "self");
    Structure structure{};
    const auto build = [&] {
      Draft root = self.allocate(16);
      EXPECT_EQ(self.begin_structure(root, structure), Status::ok);
      Builder builder(self, structure);
      for (int i = 0; i < 32; ++i) EXPECT_TRUE(builder.add(65536));
      return root;
    };
    build();
    Draft next;
    overtake = [&] {
      EXPECT_TRUE(host::sweep_structures(tracker));
      next = build();
    };
    trap_step = step;
    host::step_hook = [](const char* reached) {
      if (std::strcmp(reached, trap_step) != 0) return;
      host::step_hook = nullptr;
      overtake();
    };
    host::sweep_structures(tracker);
    EXPECT_EQ(domain.census().live_blocks, 32) << step;
    EXPECT_TRUE(self.allocate(16, structure)) << step;
  }
}

std::string case_name(const ::testing::TestParamInfo<AtEachHeapStep::ParamType>& info) {
  std::string name = std::get<0>(info.param);
  std::ranges::replace(name, '.', '_');
  return name + (std::get<1>(info.param) == SIGKILL ? "_kill" : "_pause");
}

INSTANTIATE_TEST_SUITE_P(Crash, AtEachHeapStep,
                         ::testing::Combine(::testing::ValuesIn(kSteps), ::testing::Values(SIGKILL, SIGCONT)),
                         case_name);

}  // namespace
}  // namespace gracetree::test
