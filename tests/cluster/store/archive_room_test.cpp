// An archive gives back the room of the batches that it has trimmed.
#include <sqlite3.h>

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/archive.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

void expect_room_back_after_a_trim(const fs::path& folder) {
  constexpr std::uint64_t kBatches = 40;
  Archive archive(folder);
  std::shared_ptr<const protocol::Batch> last;
  for (std::uint64_t count = 0; count < kBatches; ++count) {
    protocol::BatchBody body{last ? last->point : protocol::LogPoint{}};
    body.runs.emplace_back().append({.update = std::string(800'000, 'x')});
    last = protocol::encode_batch(std::move(body));
    archive.update(0, {last});
  }
  ASSERT_GT(archive.bytes(), 25U << 20);
  for (int round = 0; round < 5; ++round) archive.update(kBatches - 1, {});
  EXPECT_LT(archive.bytes(), 10U << 20);
  EXPECT_TRUE(archive.read(protocol::batches_between(0, kBatches)).frames ==
              std::vector<std::string_view>{*last->frame});
}

TEST(ArchiveRoom, IsGivenBackAfterATrim) { expect_room_back_after_a_trim(ScratchFolder().path()); }

TEST(ArchiveRoom, IsGivenBackByTheDatabaseOfAnEarlierRelease) {
  const ScratchFolder folder;
  sqlite3* database = nullptr;
  ASSERT_EQ(sqlite3_open((folder.path() / "log.sqlite").c_str(), &database), SQLITE_OK);
  EXPECT_EQ(sqlite3_exec(database,
                         "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL;"
                         "CREATE TABLE store (key BLOB PRIMARY KEY, value BLOB NOT NULL)",
                         nullptr, nullptr, nullptr),
            SQLITE_OK);
  sqlite3_close(database);
  expect_room_back_after_a_trim(folder.path());
}

}  // namespace
}  // namespace gracetree::cluster
