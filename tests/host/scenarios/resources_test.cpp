// Memory stays bounded, running out of it is a clear error, and a quiet domain costs almost nothing.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <cstring>
#include <deque>
#include <fstream>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Resources = DomainTest;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::uint64_t kMiB = 1 << 20;

std::chrono::nanoseconds process_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

// Allocates and writes blocks until that fails, and returns why.
Status fill_heap(Processor& writer, std::size_t bytes, std::vector<Ref>& blocks) {
  for (;;) {
    Draft draft = writer.allocate(bytes);
    if (!draft) return draft.status();
    std::memset(draft.data(), 1, bytes);
    blocks.push_back(writer.keep(std::move(draft)));
  }
}

// Gives the calling process a small file system of its own at `directory`. It must have no other thread.
bool mount_small(const std::filesystem::path& directory, std::uint64_t bytes) {
  const uid_t user = getuid();
  const gid_t group = getgid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << "0 " << user << " 1";
  std::ofstream("/proc/self/gid_map") << "0 " << group << " 1";
  return mount("tmpfs", directory.c_str(), "tmpfs", 0, ("size=" + std::to_string(bytes)).c_str()) == 0;
}

TEST_F(Resources, LargeObjectsBehindATenSecondStallStayUnderTheCapAndThenDrain) {
  constexpr std::uint64_t kCap = 64 * kMiB;
  constexpr std::size_t kBytes = 65536;
  const Domain domain = open({.retired_limit = kCap, .hold_limit = 1ms});
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  Actor stalled(domain, "stalled");
  Actor healthy(domain, "healthy");
  stalled.lock();

  std::uint64_t refused = 0;
  for (const auto end = Clock::now() + 10s; Clock::now() < end;) {
    refused += publish(writer, slot, kBytes) == Status::over_limit ? 1 : 0;
    ASSERT_LE(domain.counters().retired_bytes, kCap);
    healthy.run([&](Processor& self) {
      const Guard guard(self);
      ASSERT_TRUE(is_live(self.read<Version>(slot)));
    });
  }
  EXPECT_LE((published() - 1) * kBytes, kCap);
  EXPECT_GT(refused, 0);
  EXPECT_EQ(domain.counters().refused_retirements, refused);
  EXPECT_LE(domain.counters().heap_used_bytes, kCap * 5 / 4);

  stalled.unlock();
  EXPECT_TRUE(eventually([&] { return domain.counters().retired_bytes == 0; }, 2s));
  EXPECT_EQ(publish(writer, slot, kBytes), Status::ok);
  expect_all_old_versions_freed(domain);
}

TEST_F(Resources, AFullHeapIsAStatusAndItsMemoryServesOtherSizesOnceFreed) {
  constexpr std::uint64_t kHeap = 32 * kMiB;
  const Domain domain = Domain::anonymous({.heap_bytes = kHeap});
  Processor writer(domain, "writer");
  for (const std::size_t bytes : {kMaxBlockBytes, std::size_t{256}, std::size_t{65536}}) {
    SCOPED_TRACE(bytes);
    std::vector<Ref> blocks;
    EXPECT_EQ(fill_heap(writer, bytes, blocks), Status::heap_full);
    EXPECT_GE(blocks.size() * bytes, kHeap / 2);
    for (const Ref block : blocks) ASSERT_EQ(writer.retire(block), Status::ok);
    ASSERT_EQ(writer.barrier(kPatience), Status::ok);
  }
  EXPECT_THAT([&] { domain.region("too-large", 2 * kHeap); }, ThrowsMessage<Error>(HasSubstr("heap")));
  EXPECT_EQ(writer.allocate(kMaxBlockBytes + 1).status(), Status::invalid);
  EXPECT_EQ(writer.allocate(0).status(), Status::invalid);
}

class SmallFileSystem : public DomainTest {
 protected:
  // Runs the body in a child that has a file system of that size. A SIGBUS shows in its exit status.
  void run_with(std::uint64_t bytes, const std::function<void()>& body) {
    constexpr int kCannotMount = 77;
    Child child([&](const auto&) {
      if (!mount_small(directory_, bytes)) _exit(kCannotMount);
      body();
    });
    const int status = child.wait();
    if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotMount) GTEST_SKIP() << "user namespaces are off";
    EXPECT_EQ(status, 0);
  }

  void use_up_all_space() const {
    std::ofstream filler(directory_ / "filler");
    while (filler << std::string(4096, 'x') << std::flush) {
    }
  }
};

TEST_F(SmallFileSystem, ARefusedRegionReserveOrExtentTakesNothing) {
  run_with(32 * kMiB, [&] {
    const Domain domain = open({.heap_bytes = 128 * kMiB, .max_processors = 8});
    Processor writer(domain, "writer");
    const std::uintmax_t room = std::filesystem::space(directory_).available;
    EXPECT_THROW(domain.region("large", 100 * kMiB), Error);
    EXPECT_THROW(domain.reserve(100 * kMiB), Error);
    EXPECT_EQ(writer.allocate_extent(100 * kMiB).status(), Status::memory_full);
    EXPECT_EQ(std::filesystem::space(directory_).available, room);
    EXPECT_EQ(domain.counters().heap_used_bytes, 0);
    domain.reserve(20 * kMiB);
    EXPECT_TRUE(writer.allocate_extent(20 * kMiB));
    EXPECT_EQ(domain.region("large", kMiB).size(), kMiB);
  });
}

TEST_F(SmallFileSystem, AReserveThatOnlyJustFitsLeavesRoomForTheStatesOfSmallBlocks) {
  run_with(64 * kMiB, [&] {
    const Domain domain = open({.heap_bytes = 128 * kMiB, .max_processors = 8});
    Processor writer(domain, "writer");
    domain.reserve(40 * kMiB);
    use_up_all_space();
    constexpr std::size_t kBytes = 64;
    std::size_t blocks = 0;
    while (writer.keep(writer.allocate(kBytes))) ++blocks;
    EXPECT_GE(blocks * (kBytes + 8), 38 * kMiB);
    EXPECT_EQ(writer.allocate(kBytes).status(), Status::memory_full);
  });
}

TEST_F(SmallFileSystem, CreatingADomainWithNoRoomSaysSoAndLeavesNothing) {
  run_with(65536, [&] {
    use_up_all_space();
    EXPECT_THAT([&] { open(); }, ThrowsMessage<Error>(HasSubstr(directory_.string())));
    EXPECT_TRUE(Domain::list(directory_).empty());
  });
}

TEST_F(SmallFileSystem, RunningOutIsAStatusAndFreesStillWork) {
  run_with(64 * kMiB, [&] {
    const Domain domain = Domain::open(kName, {.directory = directory_});
    Processor writer(domain, "writer");
    std::vector<Ref> blocks;
    EXPECT_EQ(fill_heap(writer, 65536, blocks), Status::memory_full);
    EXPECT_THROW(domain.region("large", 64 * kMiB), Error);
    for (const Ref block : blocks) ASSERT_EQ(writer.retire(block), Status::ok);
    EXPECT_EQ(writer.barrier(kPatience), Status::ok);
    EXPECT_TRUE(writer.allocate(65536));
  });
}

TEST_F(SmallFileSystem, NoCallFaultsAfterAnotherFileTakesAllTheSpace) {
  run_with(64 * kMiB, [&] {
    const Domain domain = open({.hold_limit = 0s});
    Slot& slot = domain.root("slot");
    Processor writer(domain, "writer");
    ASSERT_EQ(publish(writer, slot), Status::ok);
    std::deque<Processor> latecomers;
    latecomers.emplace_back(domain, "holder").busy();
    use_up_all_space();

    EXPECT_THROW(for (;;) latecomers.emplace_back(domain, "latecomer").busy(), Error);
    Status status = Status::ok;
    while (status == Status::ok && published() + 1 < kMaxVersions) status = publish(writer, slot);
    EXPECT_EQ(status, Status::memory_full);
    EXPECT_EQ(writer.allocate(4096).status(), Status::memory_full);
    EXPECT_EQ(open_as_guest().snapshot().processors.size(), latecomers.size() + 1);
    latecomers.clear();
    expect_all_old_versions_freed(domain);
  });
}

class SegmentFile : public DomainTest {
 protected:
  SegmentFile() {
    open();
    file_ = directory_ / ("gracetree." + std::string(kName));
  }

  void overwrite(std::streamoff offset, char byte) const {
    std::fstream(file_, std::ios::in | std::ios::out | std::ios::binary).seekp(offset).put(byte);
  }

  std::filesystem::path file_;
};

// A segment starts with a 12-byte mark and then its format's version.
TEST_F(SegmentFile, OfAnotherVersionIsRefused) {
  overwrite(12, 99);
  EXPECT_THAT([&] { open(); }, ThrowsMessage<Error>(HasSubstr("version")));
  EXPECT_TRUE(Domain::remove(kName, directory_));
  EXPECT_NO_THROW(open());
}

TEST_F(SegmentFile, WithoutTheMarkIsRefused) {
  overwrite(0, '?');
  EXPECT_THROW(open(), Error);
}

TEST_F(SegmentFile, CutShortIsRefused) {
  for (const std::uintmax_t bytes : {4096, 3}) {
    std::filesystem::resize_file(file_, bytes);
    EXPECT_THROW(open(), Error) << bytes;
  }
}

TEST_F(SegmentFile, IsPrivateToItsOwner) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(file_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(Resources, AQuietDomainUsesUnderOnePercentOfACoreAndStillFreesALoneReplacement) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  std::deque<Actor> sleepers;
  for (int i = 0; i < 1000; ++i) {
    sleepers.emplace_back(domain, "sleeper").run([](Processor& self) { const Guard guard(self); });
  }
  Processor writer(domain, "writer");
  ASSERT_EQ(publish(writer, slot), Status::ok);
  std::this_thread::sleep_for(1s);

  const auto before = process_cpu_time();
  std::this_thread::sleep_for(3s);
  EXPECT_LT(process_cpu_time() - before, 30ms);

  // The writer does not collect. A free that had to wait for a periodic scan would take far longer than this.
  std::vector<Clock::duration> delays;
  for (int round = 0; round < 9; ++round) {
    std::this_thread::sleep_for(170ms);
    const auto started = Clock::now();
    ASSERT_EQ(publish(writer, slot), Status::ok);
    ASSERT_TRUE(eventually([&] { return times_freed(published() - 1) == 1; }));
    delays.push_back(Clock::now() - started);
  }
  std::ranges::sort(delays);
  EXPECT_LT(delays[delays.size() / 2], 20ms);
}

}  // namespace
}  // namespace gracetree::scenario
