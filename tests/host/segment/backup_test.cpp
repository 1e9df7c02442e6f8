// Exports and imports of a domain.
#include <gmock/gmock.h>

#include <fstream>
#include <optional>
#include <random>
#include <thread>

#include "host/scenarios/support.hpp"
#include "host/segment/attachment.hpp"
#include "host/segment/export_file.hpp"

namespace gracetree::scenario {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Backup : public DomainTest {
 protected:
  Domain open_small(const char* name) const { return Domain::open(name, options_); }
  void store(const char* name, int value) const {
    const Domain domain = open_small(name);
    Processor self(domain, "writer");
    ASSERT_EQ(self.replace(domain.root("slot"), self.make<int>(value)), Status::ok);
  }
  int stored(const char* name) const {
    const Domain domain = open_small(name);
    return *domain.get<int>(domain.root("slot").load());
  }
  void export_original() const { Domain::export_to("original", file_, options_); }
  void import_copy() const { Domain::import_from(file_, "copy", options_); }
  std::string exported() const {
    std::string bytes(fs::file_size(file_), '\0');
    std::ifstream(file_).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }

  const Options options_{.heap_bytes = 8 << 20,
                         .retired_limit = 1 << 20,
                         .max_processors = 4,
                         .directory = directory_,
                         .log_reports = false};
  const fs::path file_ = directory_ / "export";
};

TEST(Crc64, HasTheCheckValueOfXz) {
  const auto digits = std::as_bytes(std::span("123456789", 9));
  EXPECT_EQ(host::crc64(0, digits), 0x995D'C9BB'DF19'39FA);
  EXPECT_EQ(host::crc64(host::crc64(0, digits.first(3)), digits.subspan(3)), 0x995D'C9BB'DF19'39FA);
}

TEST_F(Backup, KeepsTheDataUnderANewIdAndLeavesTheOriginalAlone) {
  store("original", 7);
  const DomainId id = open_small("original").id();
  open_small("original").region("index", 1 << 20).back() = std::byte{9};
  export_original();
  store("original", 8);
  import_copy();
  EXPECT_EQ(stored("copy"), 7);
  EXPECT_EQ(open_small("copy").find_region("index").back(), std::byte{9});
  EXPECT_NE(open_small("copy").id(), id);
  EXPECT_EQ(open_small("original").id(), id);
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT([&] { import_copy(); }, ThrowsMessage<Error>(HasSubstr("already a domain")));
}

TEST_F(Backup, ADomainInUseIsNotExported) {
  store("original", 1);
  export_original();
  const std::string before = exported();
  const Domain observer = Domain::open("original", {.directory = directory_, .housekeeping = false});
  EXPECT_THAT([&] { export_original(); }, ThrowsMessage<Error>(HasSubstr("is in use")));
  EXPECT_THAT([&] { Domain::import_copy(directory_ / "gracetree.original", "copy", options_); },
              ThrowsMessage<Error>(HasSubstr("is in use")));
  EXPECT_EQ(exported(), before);
}

// The kernel can keep a dead program's lock for a moment.
TEST_F(Backup, ADomainThatIsClosedAMomentLaterIsExported) {
  store("original", 1);
  std::optional<Domain> last_user = open_small("original");
  const std::jthread kernel([&] {
    std::this_thread::sleep_for(50ms);
    last_user.reset();
  });
  export_original();
  import_copy();
  EXPECT_EQ(stored("copy"), 1);
}

TEST_F(Backup, ReplacesNothingButAnExport) {
  store("original", 1);
  export_original();
  store("original", 2);
  export_original();
  import_copy();
  std::ofstream(directory_ / "notes") << "notes";
  fs::create_symlink(file_, directory_ / "link");
  for (const fs::path& other :
       {directory_ / "notes", directory_ / "link", directory_ / "gracetree.original", directory_})
    EXPECT_THROW(Domain::export_to("original", other, options_), Error) << other;
  EXPECT_EQ(stored("copy"), 2);
  EXPECT_EQ(stored("original"), 2);
  EXPECT_EQ(fs::file_size(directory_ / "notes"), 5);
}

TEST_F(Backup, EveryChangeToAnExportIsRefusedAndLeavesNothing) {
  store("original", 7);
  export_original();
  const std::string whole = exported();
  constexpr std::size_t kHeading = 48;
  constexpr std::size_t kRecord = host::kExportPageBytes + 16;
  const auto expect_refused = [&](const std::string& bytes) {
    std::ofstream(file_) << bytes;
    EXPECT_THROW(import_copy(), Error);
    EXPECT_THROW(Domain::import_copy(file_, "copy", options_), Error);
    EXPECT_FALSE(Domain::remove("copy", directory_));
  };
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (std::size_t i = 0; i < 200; ++i) {
    const std::size_t place = i < 64 ? i : (i < 96 ? whole.size() + 63 - i : random() % whole.size());
    SCOPED_TRACE(place);
    std::string changed = whole;
    changed[place] = static_cast<char>(changed[place] ^ 1 << i % 8);
    expect_refused(changed);
    expect_refused(whole.substr(0, place));
  }
  expect_refused(whole + '\0');
  expect_refused(std::string(whole).erase(kHeading + kRecord, kRecord));
  std::ofstream(file_) << whole;
  import_copy();
  EXPECT_EQ(stored("copy"), 7);
}

TEST_F(Backup, AKilledImportLeavesTheWholeDomainOrNone) {
  store("original", 7);
  export_original();
  for (int i = 0; i < 30; ++i) {
    Child importer([&](const auto& ready) {
      ready();
      import_copy();
    });
    std::this_thread::sleep_for(std::chrono::microseconds(i * i * 40));
    importer.kill();
    if (!fs::exists(directory_ / "gracetree.copy")) import_copy();
    ASSERT_EQ(stored("copy"), 7);
    Domain::remove("copy", directory_);
  }
}

TEST_F(Backup, AnExportBesideOpenersIsOfOneMomentOrIsRefused) {
  const auto write = [&](std::byte value) {
    const Domain domain = Domain::open("original", {.directory = directory_, .housekeeping = false});
    std::ranges::fill(domain.region("index", 4 << 20), value);
  };
  open_small("original");
  write(std::byte{1});
  const std::jthread writer([&](const std::stop_token& stop) {
    for (unsigned round = 0; !stop.stop_requested(); ++round) {
      write(static_cast<std::byte>(round));
      std::this_thread::sleep_for(std::chrono::milliseconds(round % 8));
    }
  });
  for (int made = 0; made < 10;) {
    try {
      export_original();
    } catch (const Error& error) {
      ASSERT_THAT(error.what(), HasSubstr("is in use"));
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      continue;
    }
    import_copy();
    const Domain copy = open_small("copy");
    const std::span<std::byte> index = copy.find_region("index");
    ASSERT_EQ(std::ranges::count(index, index[0]), index.size());
    Domain::remove("copy", directory_);
    ++made;
  }
}

// The other boot had lasted a year longer, and nothing marked the end of its reader, whose id is a live
// thread's.
TEST_F(Backup, FreesFlowAfterAnImportFromAnotherBoot) {
  Child reader([&](const auto& ready) {
    const Domain domain = open_small("original");
    Processor self(domain, "reader");
    self.busy();
    for (int i = 0; i < 3; ++i) EXPECT_EQ(self.replace(domain.root("slot"), self.make<int>(i)), Status::ok);
    ready();
    Child::sleep_forever();
  });
  reader.kill();
  {
    const Domain domain = Domain::open("original", {.directory = directory_, .housekeeping = false});
    const host::Segment& segment = host::Attachment::of(domain).tracker.segment;
    const host::Instant later = host::now() + std::chrono::years(1);
    host::JobLease::Token lease = 0;
    ASSERT_TRUE(segment.header->reaping.take(lease, later));
    segment.header->normal_starts = segment.header->expedited_starts = segment.header->next_roll_call = later;
    segment.holdings.header->next_sweep = segment.tracking.header->polled_until = later;
    for (host::Presence& presence : segment.presences) presence.mutex.__data.__lock = presence.thread = 1;
    for (host::PlaceRecord& place : segment.tracking.places) place.process = ~std::uint64_t{0};
    for (host::Actor& actor : segment.actors) actor.identity.store({.process = 1, .thread = 1});
  }
  export_original();
  import_copy();
  const Domain domain = open_small("copy");
  ASSERT_EQ(domain.barrier(kPatience), Status::ok);
  EXPECT_EQ(domain.synchronize_expedited(kPatience), Status::ok);
  EXPECT_EQ(stored("copy"), 2);
  EXPECT_EQ(domain.census().live_blocks, 1);
}

TEST_F(Backup, AnImportOfAJoinedHostsDomainAdmitsNoReader) {
  ASSERT_TRUE(open_small("original").change_membership({}, {Membership::State::joined, 5}));
  export_original();
  import_copy();
  EXPECT_FALSE(open_small("copy").membership().admits_readers());
}

}  // namespace
}  // namespace gracetree::scenario
