// A segment that an earlier release left opens whole. samples/make_segment.cpp says what is in it.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <cstring>
#include <fstream>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "host/segment/attachment.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

namespace fs = std::filesystem;

// What a program of an earlier release does to open a segment.
class OldProgram {
 public:
  explicit OldProgram(const fs::path& path)
      : file_(open(path.c_str(), O_RDWR | O_CLOEXEC)),
        header(static_cast<host::Header*>(
            mmap(nullptr, sizeof(host::Header), PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0))) {
    if (header == MAP_FAILED) throw Error("cannot map the sample");
  }
  OldProgram(const OldProgram&) = delete;
  OldProgram& operator=(const OldProgram&) = delete;
  ~OldProgram() {
    munmap(header, sizeof(host::Header));
    close(file_);
  }
  void lock() const {
    const struct flock whole = {.l_type = F_RDLCK, .l_whence = SEEK_SET};
    ASSERT_EQ(fcntl(file_, F_OFD_SETLK, &whole), 0);
  }

 private:
  int file_;

 public:
  host::Header* header;
};

// The commit that made the sample, and its segment's version.
using Release = std::pair<std::string, std::uint32_t>;

class ReleasedSegment : public ::testing::TestWithParam<Release> {
 protected:
  void SetUp() override {
#ifndef __x86_64__
    GTEST_SKIP() << "the sample has x86-64's layout";
#endif
    ASSERT_NO_FATAL_FAILURE(unpack_into(directory));
    if (GetParam().second == 3) stamp_as_original();
    const OldProgram old(path);
    host::Header* header = old.header;
    ASSERT_EQ(header->shape.version, GetParam().second);
    // As if it had been made in this boot, whose clock may be behind the sample's.
    header->shape.boot = host::boot_id();
    new (&header->reaping) host::JobLease{};
    header->normal_starts = header->expedited_starts = header->next_roll_call = host::Instant{};
  }
  void TearDown() override { fs::remove_all(directory); }

  static void unpack_into(const fs::path& folder) {
    fs::create_directories(folder);
    const std::string unpack = "tar -xJf '" GRACETREE_SAMPLES "/" + GetParam().first +
                               "-segment.tar.xz' --no-same-owner -C " + folder.string();
    ASSERT_EQ(std::system(unpack.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }
  // An import shows where the stamp lies.
  void stamp_as_original() const {
    Domain::import_copy(path, "imported", {.directory = directory});
    const Domain imported = Domain::open("imported", {.directory = directory, .housekeeping = false});
    const host::Segment& segment = host::Attachment::of(imported).tracker.segment;
    Domain::remove("imported", directory);
    struct statx status {};
    ASSERT_EQ(statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status), 0);
    const bool has_birth = (status.stx_mask & STATX_BTIME) != 0;
    const host::FileStamp stamp{
        makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
        has_birth
            ? static_cast<std::uint64_t>(status.stx_btime.tv_sec) * 1'000'000'000 + status.stx_btime.tv_nsec
            : 0};
    std::fstream file(path);
    file.seekp(static_cast<std::streamoff>(segment.offset_of(&segment.holdings.header->stamp)));
    file.write(reinterpret_cast<const char*>(&stamp), sizeof stamp);
    file.seekp(static_cast<std::streamoff>(segment.offset_of(&segment.holdings.header->tripwire)));
    file << std::string(sizeof(host::Word), '\0');
  }

  Domain open_quietly() const {
    return Domain::open("sample", {.directory = directory, .housekeeping = false});
  }
  // Leaves the file as an upgrade does that is killed just before it writes the version, with no opening
  // counted.
  void put_old_header_back(Domain upgraded) const {
    const host::Segment& segment = host::Attachment::of(upgraded).tracker.segment;
    const std::string header(reinterpret_cast<const char*>(segment.header), sizeof(host::Header));
    const std::size_t past_cores = segment.offset_of(std::to_address(segment.holdings.cores.end()));
    segment.holdings.header->tripwire = 0;  // which only an opening lays
    { const Domain closing = std::move(upgraded); }
    std::fstream file(path);
    file << header;
    file.seekp(static_cast<std::streamoff>(host::round_up(past_cores, 256)));
    file << std::string(sizeof(host::Word), '\0') << std::flush;
    fs::resize_file(path, fs::file_size(path) / host::kPageBytes * host::kPageBytes);
  }
  void expect_refused_and_untouched(const OldProgram& old) const {
    const std::uintmax_t size = fs::file_size(path);
    try {
      open_quietly();
      FAIL() << "it opened";
    } catch (const Error& error) {
      EXPECT_NE(std::strstr(error.what(), "stop every process"), nullptr) << error.what();
    }
    EXPECT_EQ(fs::file_size(path), size);
    EXPECT_EQ(old.header->shape.version, GetParam().second);
  }

  void expect_whole() {
    std::mutex mutex;
    std::multiset<int> freed;
    std::set<FreeId> ids;
    Options options{.directory = directory, .create = false, .log_reports = false};
    options.on_free = [&](const Free& free) {
      const std::lock_guard guard(mutex);
      const int value = *reinterpret_cast<int*>(free.bytes.data());
      freed.insert(value);
      EXPECT_EQ(free.note, (Note{static_cast<std::uint64_t>(value), 7}));
      EXPECT_EQ(free.adopted, value == 0);
      EXPECT_TRUE(ids.insert(free.id).second);
    };
    const auto freed_so_far = [&] {
      const std::lock_guard guard(mutex);
      return freed;
    };
    const Domain domain = Domain::open("sample", options);
    auto* slots = reinterpret_cast<Slot*>(domain.find_region("slots").data());
    std::vector<int> values;
    for (const Slot& slot : std::span(slots, 8))
      values.push_back(slot.load() ? *domain.get<int>(slot.load()) : -1);
    EXPECT_EQ(values, std::vector({10, 11, 12, 13, 4, -1, 6, 7}));
    EXPECT_EQ(*domain.get<int>(domain.root("root").load()), 42);

    EXPECT_TRUE(eventually([&] { return freed_so_far() == std::multiset({0, 1, 3, 3, 5}); }));
    domain.open_gate(5);
    domain.register_kind("kind",
                         {.run = [](const Free& free) { EXPECT_EQ(free.bytes.size(), sizeof(int)); }});
    constexpr std::uint64_t kLive = 9;  // seven slots, the root and the child
    EXPECT_TRUE(eventually([&] { return domain.census().bytes == kLive * 16; }));
    EXPECT_EQ(domain.census().live_blocks, kLive);

    // Every place works again, and numbers its frees on from where it was.
    for (int i = 0; i < 8; ++i) {
      Processor self(domain, "new");
      ASSERT_EQ(self.retire(self.keep(self.make<int>(200)), {.note = {200, 7}}), Status::ok);
    }
    ASSERT_EQ(domain.barrier(kPatience), Status::ok);
    EXPECT_EQ(freed_so_far(), std::multiset({0, 1, 2, 3, 3, 5, 100, 200, 200, 200, 200, 200, 200, 200, 200}));
  }

  const fs::path directory = fs::path(kDefaultDirectory) / ("gracetree-upgrade-" + std::to_string(getpid()));
  const fs::path path = directory / "gracetree.sample";
};

TEST_P(ReleasedSegment, KeepsItsDataAndRunsEveryAcceptedFreeOnce) { expect_whole(); }

TEST_P(ReleasedSegment, IsImportedOnTheOperatorsWordAfterAReboot) {
  fs::remove(path);
  unpack_into(directory / "backup");
  Domain::import_copy(directory / "backup" / path.filename(), "sample", {.directory = directory});
  expect_whole();
}

TEST_P(ReleasedSegment, IsExportedAndImportedWithItsPendingFrees) {
  open_quietly();
  Domain::export_to("sample", directory / "export", {.directory = directory});
  fs::remove(path);
  Domain::import_from(directory / "export", "sample", {.directory = directory});
  expect_whole();
}

TEST_P(ReleasedSegment, ACopyIsRefusedIfItsFormatCanTell) {
  fs::copy_file(path, directory / "gracetree.copy");
  const auto open_copy = [&] { Domain::open("copy", {.directory = directory, .housekeeping = false}); };
  if (GetParam().second >= 3) {
    EXPECT_THROW(open_copy(), Error);
    Domain::vouch("copy", Origin::copy, {.directory = directory});
  }
  EXPECT_NO_THROW(open_copy());
}

TEST_P(ReleasedSegment, IsRefusedAndUntouchedWhileAnOldProcessHasIt) {
  {
    const OldProgram old(path);
    old.lock();
    expect_refused_and_untouched(old);
  }
  expect_whole();
}

// The kernel can keep a dead program's lock for a moment.
TEST_P(ReleasedSegment, OpensIfAnOldProcessLetsGoAMomentLater) {
  auto old = std::make_unique<OldProgram>(path);
  old->lock();
  const std::jthread kernel([&] {
    std::this_thread::sleep_for(50ms);
    old.reset();
  });
  expect_whole();
}

TEST_P(ReleasedSegment, IsRefusedAndUntouchedWhileAnOldProcessHasYetToLockIt) {
  expect_refused_and_untouched(OldProgram(path));
  expect_whole();
}

TEST_P(ReleasedSegment, IsNotUpgradedByAnObserver) {
  EXPECT_THROW(Domain::open("sample", {.directory = directory, .create = false, .housekeeping = false}),
               Error);
  EXPECT_EQ(OldProgram(path).header->shape.version, GetParam().second);
}

TEST_P(ReleasedSegment, OpensAfterAnUpgradeThatWasKilledBeforeItWroteTheVersion) {
  put_old_header_back(open_quietly());
  ASSERT_EQ(OldProgram(path).header->shape.version, GetParam().second);
  expect_whole();
}

TEST_P(ReleasedSegment, OpensAfterAnUpgradeThatWasKilledOnceItHadWrittenTheVersion) {
  put_old_header_back(open_quietly());
  OldProgram(path).header->shape.version = host::kSegmentVersion;
  expect_whole();
}

TEST_P(ReleasedSegment, AdmitsNoReaderIfItWasAMembers) {
  {
    Domain domain = open_quietly();
    EXPECT_TRUE(domain.membership().admits_readers());
    if (GetParam().second < 3) {
      domain.region("gracetree.agent", 1);
    } else {
      constexpr std::uint64_t kJoiningAndClosed = 3;
      host::Attachment::of(domain).tracker.segment.old.tracking[0] = kJoiningAndClosed;
    }
    put_old_header_back(std::move(domain));
  }
  EXPECT_EQ(open_quietly().membership().state, Membership::State::joining);
}

TEST_P(ReleasedSegment, OpensInManyPlacesAtOnce) {
  std::vector<std::future<Domain>> openers(8);
  for (auto& opener : openers) opener = std::async(std::launch::async, [&] { return open_quietly(); });
  for (auto& opener : openers) EXPECT_NO_THROW(opener.get());
  expect_whole();
}

TEST_P(ReleasedSegment, GetsAnIdentityAndServesStructuresAndExtents) {
  expect_whole();
  const Domain domain = open_quietly();
  EXPECT_NE(domain.id(), DomainId{});
  EXPECT_EQ(domain.owner(), std::nullopt);
  Processor self(domain, "new");
  const std::uint64_t before = domain.census().bytes;
  Draft root = self.allocate(16);
  Structure structure{};
  ASSERT_EQ(self.begin_structure(root, structure), Status::ok);
  EXPECT_TRUE(Builder(self, structure).add_extent(3 << 20));
  root = {};
  ASSERT_EQ(self.barrier(kPatience), Status::ok);
  EXPECT_EQ(domain.census().bytes, before);
}

INSTANTIATE_TEST_SUITE_P(Upgrade, ReleasedSegment,
                         ::testing::Values(Release{"8e7dd89", 1}, Release{"792eef5", 2},
                                           Release{"20f0a64", 3}, Release{"77715f5", 3}),
                         [](const auto& release) { return release.param.first; });

// The side table begins at another offset in each shape. Here every other span's first slice ends a huge
// page.
TEST(UpgradedSegment, AReserveTakesOnlyTheFirstSlicesOfItsSideTable) {
  constexpr std::size_t kReserved = 16 << 20;
  for (unsigned processors = 1; processors <= 1024; ++processors) {
    const ScratchName name;
    const Options options{.heap_bytes = 2 * kReserved, .max_processors = processors, .housekeeping = false};
    const Domain made = Domain::open(name.get(), options);
    const host::Segment& segment = host::Attachment::of(made).tracker.segment;
    const std::size_t end = segment.offset_of(&segment.block_states[host::SideTable::kSliceBlocks]);
    if (end % (host::kMaxSpanBlocks * sizeof(host::Word)) != 0) continue;
    segment.header->shape.version = 3;
    const Domain upgraded = Domain::open(name.get(), options);
    const std::uint64_t before = resident_bytes(name.get());
    upgraded.reserve(kReserved);
    const std::uint64_t taken = resident_bytes(name.get()) - before;
    EXPECT_GE(taken, kReserved);
    EXPECT_LE(taken, kReserved + kReserved / 16);
    return;
  }
  FAIL() << "no shape has such a side table";
}

}  // namespace
}  // namespace gracetree::test
