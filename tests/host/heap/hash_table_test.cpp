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

}  // namespace
}  // namespace gracetree::scenario
