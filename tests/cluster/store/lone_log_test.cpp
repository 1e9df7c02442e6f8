// Recovery of the lone log from seeded power losses and damage, against a model of what was confirmed.
#include <fcntl.h>

#include <map>
#include <random>
#include <set>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/store/lone/batch_store.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster::lone {
namespace {

using Files = std::map<std::string, std::string>;

struct Contents {
  std::string head;
  std::vector<std::string> ledger;
  std::vector<std::string> batches;

  friend bool operator==(const Contents&, const Contents&) = default;
};

Contents contents_of(BatchStore& store) {
  Contents found{store.head()};
  for (const auto& value : store.read({protocol::kLedgerKey, "m"})) found.ledger.push_back(*value);
  for (const auto& value : store.read(protocol::batches_between(0, 1 << 30))) found.batches.push_back(*value);
  return found;
}

class LoneLog : public testing::TestWithParam<unsigned> {
 protected:
  LoneLog() {
    SegmentFolder::create(path_);
    reopen();
  }

  std::size_t below(std::size_t limit) { return random_() % limit; }

  std::string noise(std::size_t bytes) {
    std::string out;
    while (out.size() < bytes) put(out, random_());
    return out.substr(0, bytes);
  }

  std::size_t reopen() {
    store_.reset();
    store_ = std::make_unique<BatchStore>(path_);
    return store_->resume();
  }

  void write(std::size_t batch_bytes, std::size_t erased) {
    const auto frame = [](const std::string& value) { return std::make_shared<const std::string>(value); };
    protocol::StoreRequest request;
    if (erased != 0 || below(10) == 0) {
      model_.ledger = {noise(1 + below(2000))};
      request.puts.emplace_back(protocol::kLedgerKey, frame(model_.ledger[0]));
      request.erase = protocol::batches_between(erased_, erased_ + erased);
      model_.batches.erase(model_.batches.begin(), model_.batches.begin() + static_cast<long>(erased));
      erased_ += erased;
    }
    if (batch_bytes != 0) {
      const auto& batch = model_.batches.emplace_back(noise(batch_bytes));
      request.puts.emplace_back(protocol::batch_key(erased_ + model_.batches.size()), frame(batch));
    }
    model_.head = noise(60);
    request.puts.emplace_back(protocol::kHeadKey, frame(model_.head));
    store_->write(request);
  }

  void write_any() {
    write(below(std::size_t{1} << below(18)), below(20) == 0 ? below(model_.batches.size() + 1) : 0);
  }

  void commit_some() {
    for (auto left = 1 + below(25); left > 0; --left) {
      write_any();
      store_->flush();
    }
  }

  Files files() const {
    Files found;
    for (const auto& name : list_directory(path_)) found[name] = read_file(path_ / name);
    return found;
  }

  Files stop() {
    store_.reset();
    return files();
  }

  void put_back(const Files& files) const {
    fs::remove_all(path_);
    fs::create_directory(path_);
    for (const auto& [name, bytes] : files) File(path_ / name, O_WRONLY | O_CREAT).write_at(0, bytes);
  }

  /// The list of segments sorts last.
  std::string& any_segment(Files& files) {
    return std::next(files.begin(), static_cast<long>(below(files.size() - 1)))->second;
  }

  void damage(std::string& file, std::size_t at, std::size_t bytes) {
    const auto kind = below(4);
    if (kind == 0) file[at] = static_cast<char>(file[at] ^ (1 << below(8)));
    if (kind == 1) file.replace(at, bytes, bytes, '\0');
    if (kind == 2) file.replace(at, bytes, noise(bytes));
    if (kind == 3 && at >= kSectorBytes) file.replace(at, bytes, file.substr(at - kSectorBytes, bytes));
  }

  void damage_anything(Files& files) {
    std::string& file = any_segment(files);
    const std::size_t half = file.size() / 2;
    const auto last_head = file.find(model_.head.substr(0, 8));
    const std::size_t at = last_head < half && below(2) == 0 ? last_head : below(half);
    const std::size_t bytes = std::min(std::size_t{1} << below(18), half - at);
    const auto kind = below(8);
    if (kind == 0) {
      files.erase(std::next(files.begin(), static_cast<long>(below(files.size()))));
    } else if (kind == 1) {
      file.resize(at * below(2));
    } else if (kind == 2) {
      file.replace(at, 2 * half - at, 2 * half - at, '\0');
    } else {
      damage(file, at, bytes);
      damage(file, half + at, bytes);
    }
  }

  ScratchFolder folder_;
  const fs::path path_ = folder_.path() / "log";
  std::mt19937_64 random_{GetParam()};
  std::unique_ptr<BatchStore> store_;
  Contents model_;
  std::uint64_t erased_ = 0;
};

TEST_P(LoneLog, ATornCommitIsKeptWholeOrNotAtAll) {
  for (int round = 0; round < 12; ++round) {
    if (below(2) == 0) commit_some();
    reopen();
    const Contents confirmed = model_;
    const std::uint64_t erased_before = erased_;
    const Files before = files();
    write_any();
    Files after = stop();
    const std::size_t lost_of_16 = below(17);
    for (const auto& [name, old] : before) {
      for (std::size_t at = 0; at < old.size(); at += kSectorBytes) {
        if (below(16) < lost_of_16) after.at(name).replace(at, kSectorBytes, old, at, kSectorBytes);
      }
    }
    put_back(after);
    EXPECT_EQ(reopen(), 0);
    if (store_->head() == confirmed.head) {
      model_ = confirmed;
      erased_ = erased_before;
    }
    ASSERT_TRUE(contents_of(*store_) == model_) << "round " << round;

    // What recovery has shown is confirmed, and must outlast the loss of either half.
    after = stop();
    const std::size_t half = below(2);
    for (auto& [name, file] : after)
      file.replace(half * file.size() / 2, file.size() / 2, file.size() / 2, '\0');
    put_back(after);
    reopen();
    ASSERT_TRUE(contents_of(*store_) == model_) << "round " << round;
  }
}

TEST_P(LoneLog, DamageToOneCopyIsMended) {
  for (int round = 0; round < 8; ++round) {
    commit_some();
    const Files sound = stop();
    Files damaged = sound;
    std::string& file = any_segment(damaged);
    const std::size_t bytes = 1 + below(file.size() / 2 - kSectorBytes);
    if (below(4) == 0) {
      file.resize(file.size() - bytes);
    } else {
      damage(file, below(file.size() - bytes), bytes);
    }
    put_back(damaged);
    EXPECT_EQ(reopen() != 0, damaged != sound);
    ASSERT_TRUE(contents_of(*store_) == model_) << "round " << round;
    ASSERT_TRUE(files() == sound) << "round " << round;
  }
}

TEST_P(LoneLog, NoDamageGivesAnOlderLogOrAnotherBatch) {
  for (int round = 0; round < 12; ++round) {
    commit_some();
    const Files sound = stop();
    Files damaged = sound;
    damage_anything(damaged);
    put_back(damaged);
    try {
      reopen();
      Contents found = contents_of(*store_);
      for (std::size_t i = 0; i < std::min(found.batches.size(), model_.batches.size()); ++i) {
        if (found.batches[i].empty()) found.batches[i] = model_.batches[i];
      }
      ASSERT_TRUE(found == model_) << "round " << round;
    } catch (const Malformed&) {
      ASSERT_TRUE(files() == damaged) << "a log that is refused is left as it is";
    }
    stop();
    put_back(sound);
    reopen();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoneLog, testing::Values(0U, 1U, 2U, 3U, 116U));

class LongLoneLog : public LoneLog {};

TEST_P(LongLoneLog, ReusesItsFilesAndTakesRecordsLargerThanThose) {
  std::map<std::uint64_t, std::set<std::uint64_t>> numbers_by_salt;
  for (int i = 0; i < 120; ++i) {
    write(i == 60 ? 5 << 20 : 300'000, i % 10 == 9 ? model_.batches.size() : 0);
    store_->flush();
    if (i % 10 != 5) continue;
    reopen();
    ASSERT_TRUE(contents_of(*store_) == model_);
    const SegmentFolder folder(path_);
    for (const auto& name : folder.segments()) numbers_by_salt[name.salt].insert(name.number);
  }
  EXPECT_LE(store_->bytes_on_disk(), 40 << 20);
  EXPECT_TRUE(std::ranges::any_of(numbers_by_salt, [](const auto& file) { return file.second.size() > 1; }));
}

TEST_P(LongLoneLog, TakesLittleMoreThanTwiceItsBatchesWhateverTheirSize) {
  for (const std::size_t bytes : {2'100'000U, 4'300'000U}) {
    const std::uint64_t before = store_->bytes_on_disk();
    constexpr std::size_t kBatches = 12;
    for (std::size_t i = 0; i < kBatches; ++i) {
      write(bytes, 0);
      store_->flush();
    }
    reopen();
    ASSERT_TRUE(contents_of(*store_) == model_);
    EXPECT_LE(store_->bytes_on_disk() - before,
              kBatches * bytes * 215 / 100 + 2 * SegmentFolder::kFullFileBytes);
  }
}

TEST_P(LongLoneLog, ABatchInSeveralFilesIsKeptWholeOrNotAtAll) {
  commit_some();
  const Contents confirmed = model_;
  write(3 << 20, 0);
  store_->flush();
  const Files whole = stop();
  const auto names = SegmentFolder(path_).segments();
  const auto newest_commit = [&](const SegmentName& name) {
    return std::ranges::max(Segment(path_, name, O_RDONLY).read_all().commits);
  };
  const auto last = std::ranges::max_element(names, {}, newest_commit);

  Files damaged = whole;
  std::ranges::fill(damaged.at(std::prev(last)->text()), '\0');
  put_back(damaged);
  EXPECT_THROW(reopen(), Malformed);
  damaged.erase(std::prev(last)->text());
  put_back(damaged);
  EXPECT_THROW(reopen(), Malformed);

  put_back(whole);
  Segment::format(path_ / last->text(), *last, {});  // The power failed before the last piece.
  reopen();
  model_ = confirmed;
  ASSERT_TRUE(contents_of(*store_) == model_);
  write(5 << 20, 0);
  store_->flush();
  reopen();
  ASSERT_TRUE(contents_of(*store_) == model_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongLoneLog, testing::Values(0U));

}  // namespace
}  // namespace gracetree::cluster::lone
