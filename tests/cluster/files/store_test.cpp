#include <fcntl.h>
#include <fmt/format.h>

#include <set>

#include "cluster/files/file_store.hpp"
#include "cluster/files/own_link.hpp"
#include "cluster/files/set_aside_files.hpp"
#include "cluster/files/source_tree.hpp"
#include "cluster/files/support.hpp"
#include "host/os/bulk_work.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::cluster {
namespace {

using testing::IsEmpty;

class Store : public testing::Test {
 protected:
  FileStore open(const char* name = "files") {
    return {folder_.path() / name, [this](const std::string& text) { warnings_.push_back(text); }};
  }
  [[nodiscard]] fs::path path_of(const FileId& id) const {
    return folder_.path() / "files" / to_hex(id.digest);
  }
  [[nodiscard]] std::vector<std::string> names() const { return list_directory(folder_.path() / "files"); }

  static std::optional<std::string> contents_of(FileStore& store, const FileId& id) {
    std::string all;
    for (std::size_t index = 0; all.size() < id.bytes; ++index) {
      const auto chunk = store.read(id, index);
      if (!chunk) return std::nullopt;
      all += *chunk;
    }
    return all;
  }

  ScratchFolder folder_;
  std::vector<std::string> warnings_;
};

// A descriptor with O_PATH shows the file's size, and does not count as an opener.
TEST_F(Store, FreesAReplacedCopyAndAFailedDraftInSteps) {
  const std::string contents(20 << 20, 'x');
  FileStore store = open();
  const Pin pin = store.put(writer_of(contents));
  const File replaced(path_of(*pin), O_PATH);
  store.put(writer_of(contents));
  EXPECT_LE(replaced.size(), 8U << 20);
  EXPECT_TRUE(contents_of(store, *pin) == contents);

  std::optional<File> draft;
  const auto fail_late = [&](std::ostream& out) {
    out << contents;
    for (const std::string& name : names()) {
      if (name.starts_with(DraftFile::kPrefix)) draft.emplace(folder_.path() / "files" / name, O_PATH);
    }
    throw Error("the loader has gone");
  };
  EXPECT_THROW(store.put(fail_late), Error);
  EXPECT_LE(draft ? draft->size() : SIZE_MAX, 8U << 20);
}

// The history has such a name for each loaded file, and the shelf for each checkpoint.
TEST_F(Store, FreesAReplacedCopyInStepsWhenItLosesItsSecondName) {
  const std::string contents(20 << 20, 'x');
  const fs::path second = folder_.path() / "second";
  FileStore store = open();
  const Pin pin = store.put(writer_of(contents));
  store.link(*pin, second);
  store.link(*pin, second);
  const File replaced(second, O_PATH);
  store.put(writer_of(contents));
  EXPECT_GT(replaced.size(), contents.size());

  store.link(*pin, second);
  EXPECT_LE(replaced.size(), 8U << 20);
  EXPECT_TRUE(fs::equivalent(second, path_of(*pin)));
  EXPECT_TRUE(contents_of(store, *pin) == contents);
}

TEST_F(Store, GivesBackFilesOfAnySizeAfterARestart) {
  for (const std::size_t bytes :
       {0UL, 100UL, kMinChunkBytes + 100, kMaxChunkBytes + 100, 5 * kMaxChunkBytes}) {
    for (const std::string& contents : {random_lines(bytes, 1), std::string(bytes, '\0')}) {
      const FileId id = *open().put(writer_of(contents));
      FileStore store = open();
      EXPECT_FALSE(store.is_whole(id));
      EXPECT_TRUE(store.verify(id));
      EXPECT_TRUE(store.is_flushed(id));
      EXPECT_TRUE(contents_of(store, id) == contents) << bytes;
    }
  }
  EXPECT_THAT(warnings_, IsEmpty());
}

// Logs and checkpoints hold ids, so the cuts and the digests are part of the stored format.
TEST_F(Store, NamesAFileByItsContentsAloneAndAlwaysAlike) {
  const std::string contents = random_lines(3 << 20, 1);
  FileStore store = open();
  const Pin in_pieces = store.put([&](std::ostream& out) {
    for (std::size_t at = 0; at < contents.size(); at += 70'001)
      out << contents.substr(at, 70'001) << std::flush;
  });
  EXPECT_EQ(*in_pieces, *store.put(writer_of(contents)));
  EXPECT_EQ(to_hex(in_pieces->digest), "6ea16e3f2944bd3569f4b79fa940c1791df0f4d41722aa9dbb91f0c5f8767145");
}

TEST_F(Store, FindsAllButAChunkOrTwoOfAnEditedFileInTheOldOne) {
  const std::string old = random_lines(16 << 20, 1);
  const std::string edited = old.substr(0, 5'000'000) + "a new line\n" + old.substr(5'000'000);
  FileStore source = open("source");
  const Pin wanted = source.put(writer_of(edited));
  FileStore store = open();
  const Pin kept = store.put(writer_of(old));

  FileStore::Arrival arrival(store, *source.manifest(*wanted), FileStore::Medium::kDisk);
  arrival.take_local_chunks([] { return false; });
  int fetched = 0;
  for (std::size_t index = 0; index < arrival.copy().manifest().chunks().size(); ++index) {
    if (arrival.copy().is_sound(index)) continue;
    EXPECT_FALSE(store.read(*wanted, index));
    EXPECT_FALSE(arrival.add(index, "other bytes"));
    EXPECT_TRUE(arrival.add(index, *source.read(*wanted, index)));
    ++fetched;
  }
  EXPECT_THAT(fetched, testing::AnyOf(1, 2));
  EXPECT_TRUE(contents_of(store, *wanted) == edited);
  EXPECT_FALSE(store.is_flushed(*wanted));
  arrival.finish();
  EXPECT_TRUE(store.is_flushed(*wanted));
}

TEST_F(Store, NeverGivesADamagedByteAndKeepsTheFile) {
  const std::string contents = random_lines(300, 1);
  const FileId id = *open().put(writer_of(contents));
  for (std::uint64_t at = 0; at < fs::file_size(path_of(id)); ++at) {
    flip_byte(path_of(id), at);
    FileStore store = open();
    EXPECT_FALSE(store.verify(id)) << at;
    EXPECT_EQ(contents_of(store, id), std::nullopt) << at;
    flip_byte(path_of(id), at);
    EXPECT_TRUE(store.verify(id)) << at;
  }
}

TEST_F(Store, NoticesDamageToAChunkThatWasSoundAndStillGivesTheOthers) {
  FileStore store = open();
  const Pin pin = store.put(writer_of(random_lines(3 << 20, 1)));
  flip_byte(path_of(*pin), 10);
  EXPECT_FALSE(store.read(*pin, 0));
  EXPECT_FALSE(store.is_flushed(*pin));
  EXPECT_TRUE(store.read(*pin, 1));
  EXPECT_THAT(warnings_, testing::ElementsAre(HasSubstr("damaged")));
}

TEST_F(Store, RemovesOnlyItsOwnFilesThatAreNotPinned) {
  FileStore store = open();
  const Pin kept = store.put(writer_of("kept"));
  store.put(writer_of("dropped"));
  replace_file(folder_.path() / "files" / "notes.txt", "an operator's");
  EXPECT_EQ(error_of([&] {
              store.put([](std::ostream& out) {
                out << random_lines(3 << 20, 1);
                throw Error("half");
              });
            }),
            "half");
  ASSERT_TRUE(store.has_garbage());
  store.collect();
  EXPECT_FALSE(store.has_garbage());
  EXPECT_THAT(names(), testing::UnorderedElementsAre(to_hex(kept->digest), "notes.txt"));
}

TEST_F(Store, SparesAnEarlierProcessesFilesWhenItCollectsOnlyNewOnes) {
  const FileId earlier = *open().put(writer_of("earlier"));
  FileStore store = open();
  store.put(writer_of("earlier"));
  EXPECT_FALSE(store.has_garbage(FileStore::Scope::kNew));
  store.put(writer_of("new"));
  store.collect(FileStore::Scope::kNew);
  EXPECT_THAT(names(), testing::ElementsAre(to_hex(earlier.digest)));
  store.collect();
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(Store, ALargeFileIsNotCutShortUnderAnotherNameOrAReader) {
  FileStore store = open();
  const auto put = [&](char filling) {
    return path_of(*store.put(writer_of(std::string(20 << 20, filling))));
  };
  const std::uint64_t bytes = fs::file_size(put('a'));
  fs::create_hard_link(put('b'), folder_.path() / "backup");
  const File being_read(put('c'), O_RDONLY);
  store.collect();
  EXPECT_THAT(names(), IsEmpty());
  EXPECT_EQ(fs::file_size(folder_.path() / "backup"), bytes);
  EXPECT_EQ(being_read.size(), bytes);
}

TEST_F(Store, AWriterAndItsWorkersLeaveSomeCoresAlone) {
  const host::ServiceCores all = host::service_cores({});
  const host::CoreSet before = host::CoreSet::own().value_or(host::CoreSet{});
  std::vector<unsigned> used;
  open().put(
      [&](std::ostream&) { host::start_worker({}, [&] { used = host::cores_not_left(all); }).join(); });
  const unsigned cores = before.count();
  EXPECT_EQ(used.size(), cores <= 2 ? cores : cores - std::min(cores / 2, 3U));
  EXPECT_EQ(used.front(), before.nth(0));
  EXPECT_EQ(used.back(), before.nth(cores - 1));
  EXPECT_TRUE(host::CoreSet::own() == before);
}

TEST(OwnLinks, AreSlowFromTheSecondSlowSourceUntilAChunkComesQuicklyOrNoneForLong) {
  OwnLink link;
  OwnLink::Time now;
  link.note_slow_source(now += 2s);
  EXPECT_FALSE(link.is_slow(now));
  link.note_slow_source(now += 3s);
  for (int chunk = 0; chunk < 100; ++chunk) link.note_chunk(250'000, 1s, now += 1s);
  EXPECT_TRUE(link.is_slow(now));
  EXPECT_FALSE(link.is_slow(now + 2min));
  link.note_chunk(250'000, 10ms, now);
  link.note_slow_source(now);
  EXPECT_FALSE(link.is_slow(now));
}

TEST(SourceTrees, AThousandHostsLoadNoMemberMoreThanTwiceAndNeverWaitForALaterOne) {
  SourceTree tree(0);
  std::map<MemberIndex, int> children;
  for (MemberIndex host = 3; host < 1003; ++host) {
    const auto source = tree.assign(host, std::nullopt);
    EXPECT_LT(source.member, host);
    EXPECT_LE(source.depth, 9);
    EXPECT_LE(++children[source.member], source.member == 0 ? 1 : 2);
    EXPECT_EQ(tree.assign(host, std::nullopt).member, source.member);
  }
}

TEST(SourceTrees, AHostClimbsPastFailedSourcesToTheCoordinator) {
  SourceTree tree(1);
  for (MemberIndex host = 3; host < 100; ++host) tree.assign(host, std::nullopt);
  std::set<MemberIndex> tried;
  for (auto source = tree.assign(99, std::nullopt); source.member != 1;
       source = tree.assign(99, source.member))
    ASSERT_TRUE(tried.insert(source.member).second);
  EXPECT_EQ(tried.size(), 6);
  for (MemberIndex host = 3; host < 100; ++host) {
    if (tried.contains(host)) continue;
    EXPECT_FALSE(tried.contains(tree.assign(host, std::nullopt).member));
  }
}

TEST(StoredFiles, ACheckFindsDamageThatTheStoreHasNotMet) {
  const ScratchFolder folder;
  FileStore store(folder.path(), [](const std::string&) {});
  const Pin pin = store.put(writer_of(random_lines(1 << 20, 1)));
  EXPECT_EQ(check_stored_files(folder.path()), "");
  flip_byte(folder.path() / list_directory(folder.path()).at(0), 700'000);
  EXPECT_THAT(check_stored_files(folder.path()), HasSubstr("damaged near byte"));
}

TEST_F(Store, FilesOfALogThatIsSetAsideAreKeptWhereNoLinkCanBeMade) {
  FileStore store = open();
  const Pin file = store.put([](std::ostream& out) { out << "rules"; });
  make_directory(folder_.path() / "files/lost+found");
  make_directory(folder_.path() / "etcd/damaged-0123456789abcdef/member");
  const fs::path other_disk = fmt::format("/dev/shm/gracetree-test-{:x}", random_id());
  make_directory(other_disk);
  fs::create_directory_symlink(other_disk, folder_.path() / "set-aside-files");
  EXPECT_NO_THROW({
    keep_files_of_set_aside_logs(folder_.path());
    EXPECT_EQ(read_file(other_disk / "0123456789abcdef/files" / to_hex(file->digest)),
              read_file(path_of(*file)));
  });
  fs::remove_all(other_disk);
}

}  // namespace
}  // namespace gracetree::cluster
