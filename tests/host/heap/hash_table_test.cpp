// The manual's hash table, with writers that are killed while they edit and grow it.
#include "../../../examples/hash_table.hpp"

#include <random>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using HashTableExample = DomainTest;

TEST_F(HashTableExample, KilledWritersLoseNoKeyAndLeakNothing) {
  constexpr std::uint64_t kWriters = 3;
  const Domain domain = Domain::open(kName, {.directory = directory_, .log_reports = false});
  auto* done = reinterpret_cast<std::atomic<std::uint64_t>*>(domain.region("done", 64).data());
  std::array<std::optional<Child>, kWriters> writers;
  const auto start = [&](std::uint64_t writer) {
    writers[writer].emplace([&](const auto& ready) {
      Processor self(open_as_guest(), "writer");
      HashTable table(self, "table");
      ready();
      for (;; ++done[writer]) {
        const std::uint64_t key = done[writer] * kWriters + writer;
        ASSERT_EQ(table.put(key, key + 1), Status::ok);
        if (key % 5 == 0) {
          ASSERT_EQ(table.put(key, std::nullopt), Status::ok);
        }
      }
    });
  };
  for (std::uint64_t writer = 0; writer < kWriters; ++writer) start(writer);
  std::mt19937 random(1);
  for (int kills = 0; kills < 100; ++kills) {
    std::this_thread::sleep_for(random() % 3000 * 1us);
    start(random() % kWriters);
  }
  for (std::optional<Child>& writer : writers) writer.reset();

  Processor self(domain, "auditor");
  const HashTable table(self, "table");
  for (std::uint64_t writer = 0; writer < kWriters; ++writer) {
    for (std::uint64_t key = writer; key < done[writer] * kWriters; key += kWriters)
      ASSERT_EQ(table.find(key), key % 5 == 0 ? std::nullopt : std::optional(key + 1));
  }
  EXPECT_GT(done[0] + done[1] + done[2], 1000);
  ASSERT_EQ(self.erase(domain.root("table"), domain.root("table").load()), Status::ok);
  EXPECT_TRUE(eventually([&] { return domain.census().bytes == 0; }));
}

TEST_F(HashTableExample, TakesUpdatesWhenTheHeapHasNoRoomToGrowIt) {
  constexpr std::uint64_t kKeys = 2000;
  const Domain domain = Domain::anonymous({.heap_bytes = 256 << 20});
  Processor self(domain, "writer");
  HashTable table(self, "table");
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_EQ(table.put(key, key), Status::ok);
  ASSERT_EQ(self.barrier(), Status::ok);
  std::vector<Ref> others;
  while (Draft draft = self.allocate_extent(1, Structure::none, Backing::later))
    others.push_back(self.keep(std::move(draft)));
  for (std::uint64_t key = kKeys; key < 4 * kKeys; ++key) table.put(key, key);
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_EQ(table.put(key, key + 1), Status::ok);
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_EQ(table.find(key), key + 1);
}

}  // namespace
}  // namespace gracetree::scenario
