#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/files/support.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;

/// One agent's view of a folder.
struct Opened {
  explicit Opened(const fs::path& folder, CheckpointOwner owner = {5, "rules"})
      : store(folder / "files", [](const std::string&) {}),
        shelf(folder, store, std::move(owner),
              [this](const std::string& text) { warnings.push_back(text); }) {}

  void write(std::uint64_t position, std::uint64_t batches = 0, const LastLoad& last_load = {}) {
    LastLoads last_loads;
    last_loads.set(last_load);
    const protocol::LogPoint point{batches != 0 ? batches : position, {position}, 77, 100};
    const Pin pin = store.put([&](std::ostream& out) {
      CheckpointHeader{shelf.owner().cluster, shelf.owner().application, point, last_loads}.write(out);
      out << "state " << position;
    });
    shelf.add({point, *pin}, last_loads);
  }
  [[nodiscard]] std::vector<std::uint64_t> positions() const {
    std::vector<std::uint64_t> all;
    for (const auto& held : shelf.held()) all.push_back(held.checkpoint.point.position.value);
    return all;
  }

  std::vector<std::string> warnings;
  FileStore store;
  CheckpointShelf shelf;
};

TEST(Shelf, KeepsTheNewestTwoEvenIfTheStoreLosesItsNamesForThem) {
  const ScratchFolder folder;
  Opened first(folder.path());
  for (const std::uint64_t position : {10, 20, 30}) first.write(position);
  fs::remove_all(folder.path() / "files");
  Opened second(folder.path());
  EXPECT_FALSE(second.shelf.is_known());
  second.shelf.open();
  EXPECT_TRUE(second.shelf.is_known());
  ASSERT_THAT(second.positions(), ElementsAre(30, 20));
  EXPECT_TRUE(second.store.verify(second.shelf.held().front().checkpoint.file));
}

TEST(Shelf, KeepsTheNewestCheckpointThatHasItsImage) {
  const ScratchFolder folder;
  Opened opened(folder.path());
  opened.write(10);
  for (const std::uint64_t position : {20, 30, 40}) opened.write(position, 0, {{15}, FileId{.bytes = 1}});
  EXPECT_THAT(opened.positions(), ElementsAre(40, 30, 10));
  const Pin image = opened.store.put(writer_of("before the load"));
  opened.write(50, 0, {{15}, *image});
  EXPECT_THAT(opened.positions(), ElementsAre(50, 40));
}

TEST(Shelf, ARepairReachesTheCheckpointsName) {
  const ScratchFolder folder;
  Opened opened(folder.path());
  opened.write(10);
  const fs::path path = checkpoints_in(folder.path()).at(0);
  const std::string sound = read_file(path);
  flip_byte(path, 3);
  opened.store.put(writer_of(sound.substr(0, opened.shelf.held().at(0).checkpoint.file.bytes)));
  EXPECT_EQ(opened.store.repairs(), 1);
  ASSERT_NE(read_file(path), sound);
  opened.shelf.link_again();
  EXPECT_EQ(read_file(path), sound);
}

TEST(Shelf, ACheckpointThatCannotBeReadStaysAndIsReadLater) {
  const ScratchFolder folder;
  Opened(folder.path()).write(10);
  const fs::path path = checkpoints_in(folder.path()).at(0);
  flip_byte(path, 3);
  Opened opened(folder.path());
  opened.shelf.open();
  EXPECT_THAT(opened.positions(), ElementsAre());
  EXPECT_FALSE(opened.shelf.is_known());
  EXPECT_THAT(opened.warnings, ElementsAre(HasSubstr("which is kept")));
  flip_byte(path, 3);
  opened.shelf.open();
  EXPECT_THAT(opened.positions(), ElementsAre(10));
}

TEST(Shelf, CheckpointsOfAnAbandonedHistoryDoNotPushOutNewOnes) {
  const ScratchFolder folder;
  Opened opened(folder.path());
  opened.write(9000, 5);
  opened.write(9001, 6);
  opened.write(30, 8);
  EXPECT_THAT(opened.positions(), ElementsAre(30));
  EXPECT_TRUE(fs::exists(folder.path() / "00000000000000009001.abandoned"));
}

TEST(Shelf, AnotherClustersCheckpointIsNeitherUsedNorRemoved) {
  const ScratchFolder folder;
  Opened(folder.path(), {6, "rules"}).write(10);
  Opened opened(folder.path());
  opened.shelf.open();
  EXPECT_THAT(opened.warnings, ElementsAre(HasSubstr("another cluster")));
  for (const std::uint64_t position : {20, 30, 40}) opened.write(position);
  EXPECT_THAT(opened.positions(), ElementsAre(40, 30));
  EXPECT_EQ(checkpoints_in(folder.path()).size(), 3);
}

TEST(Shelf, AnotherApplicationsCheckpointIsRefusedByName) {
  const ScratchFolder folder;
  Opened(folder.path(), {5, "orders"}).write(10);
  EXPECT_THAT(error_of([&] { Opened(folder.path()).shelf.open(); }), HasSubstr("application \"orders\""));
}

}  // namespace
}  // namespace gracetree::cluster
