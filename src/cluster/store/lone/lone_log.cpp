#include "cluster/store/lone/lone_log.hpp"

#include <fmt/format.h>

#include <charconv>
#include <mutex>

#include "cluster/config/founding.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/lone/sqlite_log.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kLogFolder = "log";
constexpr const char* kDraftFolder = "log.new";
constexpr const char* kSqliteFile = "log.sqlite";
constexpr const char* kSqliteWriteAheadLog = "log.sqlite-wal";
/// Holds the position that the SQLite log must reach.
constexpr const char* kExpectedFile = "log.sqlite-accepted";
/// Loaded files may take half of the log's room, and cannot use the log's spare files.
constexpr std::uint64_t kLimitPerSpareByte = 2;
/// A log that was refused is read again after a second and this many times as long as that took.
constexpr int kRestPerRefusal = 8;

/// SQLite's files look sound when their last commits are gone, so only a number from elsewhere can show a
/// loss.
void require_expected_position(const fs::path& folder, const lone::SqliteLog& log) {
  const fs::path file = folder / kExpectedFile;
  const std::string text = fs::exists(file) ? read_file(file) : "";
  const std::uint64_t found = protocol::decode_stored<protocol::Head>(log.head()).point.position.value;
  std::uint64_t expected = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), expected);
  if (error != std::errc{} || text.find_first_not_of(" \r\n", end - text.data()) != std::string::npos) {
    throw Malformed(fmt::format(
        "{} is the log of release 0.5.0 or earlier, which cannot show that it is whole. It ends at position "
        "{}. "
        "Write the last position that the old release accepted, as its `gracetree status` gave it, into {}",
        (folder / kSqliteFile).string(), found, file.string()));
  }
  if (found >= expected) return;
  throw Malformed(
      fmt::format("{0} ends at position {1}, but {2} expects {3}, so {0}-wal is missing, old or damaged. Put "
                  "the right file "
                  "back; or, to give up the later changes, write {1} into {2}",
                  (folder / kSqliteFile).string(), found, file.string(), expected));
}

class LoneLog : public Store {
 public:
  LoneLog(const Config& config, spdlog::logger& log)
      : config_(config), folder_(fs::absolute(config.directory_of(0))), log_(log) {
    open();
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    const std::lock_guard lock(mutex_);
    if (!store_ && Clock::now() >= rested_at_) open();
    if (!store_) throw Malformed(refusal_);
    if (request.if_head == store_->head()) commit(request);
    protocol::StoreReply reply{.head = store_->head()};
    if (request.read) reply.values = store_->read(*request.read);
    return reply;
  }

  [[nodiscard]] std::optional<std::string> head_at_hand() override {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock && store_ ? std::optional<std::string>(store_->head()) : std::nullopt;
  }

  [[nodiscard]] StoreHealth health() const override { return {.serving = true, .database_bytes = bytes_}; }

 private:
  void commit(const protocol::StoreRequest& request) try {
    auto store = std::move(store_);  // If a call fails, only recovery can tell what the disk has.
    // On a full disk a claim of the head would still fit, and its root would seem well while it commits
    // nothing.
    if (std::exchange(commit_failed_, true)) store->require_spare_segment();
    store->write(request);
    store->flush(config_.log_limit_bytes / kLimitPerSpareByte);
    commit_failed_ = false;
    bytes_ = store->bytes_on_disk();
    store_ = std::move(store);
  } catch (const Malformed& refusal) {
    rest_after(refusal, {});  // Whatever replaces the files may not have finished.
    throw;
  }

  void rest_after(const Malformed& refusal, Clock::duration reading) {
    if (std::exchange(refusal_, refusal.what()) != refusal.what()) log_.error("{}", refusal_);
    rested_at_ = Clock::now() + std::chrono::seconds(1) + kRestPerRefusal * reading;
  }

  /// Leaves store_ null if the log is refused. Throws if a call fails.
  void open() {
    const auto began = Clock::now();
    try {
      if (fs::exists(folder_ / kSqliteFile)) convert();
      if (!fs::exists(folder_ / kLogFolder)) begin();
      store_ = recover();
      bytes_ = store_->bytes_on_disk();
    } catch (const Malformed& refusal) {
      rest_after(refusal, Clock::now() - began);
    }
  }

  std::unique_ptr<lone::BatchStore> recover() {
    const auto path = folder_ / kLogFolder;
    auto store = std::make_unique<lone::BatchStore>(path);
    if (const auto mended = store->resume(); mended != 0)
      log_.warn("{} had {} damaged sectors, which were mended from their copies", path.string(), mended);
    if (const auto lost = store->lost_batches(); lost != 0)
      log_.warn("{} has lost both copies of {} batches", path.string(), lost);
    sync_directory(folder_);  // The last process may have been killed between a rename and its flush.
    for (const char* converted : {kSqliteWriteAheadLog, kExpectedFile}) remove_file(folder_ / converted);
    note_founded_log(config_, 0);
    return store;
  }

  [[nodiscard]] fs::path make_draft() const {
    auto draft = folder_ / kDraftFolder;
    fs::remove_all(draft);
    lone::SegmentFolder::create(draft);
    return draft;
  }

  void begin() const {
    for (MemberIndex member = 0; member < config_.members.size(); ++member) {
      if (const auto refusal = why_not_found_log(config_, member)) throw Malformed(*refusal);
    }
    rename_durably(make_draft(), folder_ / kLogFolder);
  }

  /// The copy is whole before it has its name, and takes no commit until the old file has lost its own.
  void convert() const {
    const auto file = folder_ / kSqliteFile;
    const lone::SqliteLog old(file);
    if (!fs::exists(folder_ / kLogFolder)) {
      require_expected_position(folder_, old);
      const auto draft = make_draft();
      old.copy_to(draft);
      rename_durably(draft, folder_ / kLogFolder);
    }
    const lone::BatchStore copy(folder_ / kLogFolder);
    if (copy.head() != old.head()) {
      throw Malformed(fmt::format("{} holds two logs that differ, {} and {}/; move the older one away",
                                  folder_.string(), kSqliteFile, kLogFolder));
    }
    sync_directory(folder_);
    if (copy.lost_batches() == 0) {
      remove_file(file);
      sync_directory(folder_);  // Without its write-ahead log the file would differ from the copy.
    } else {
      const auto kept = fmt::format("damaged-log-{:016x}.sqlite", random_id());
      if (fs::exists(folder_ / kSqliteWriteAheadLog))
        link_durably(folder_ / kSqliteWriteAheadLog, folder_ / (kept + "-wal"));
      rename_durably(file, folder_ / kept);
      log_.warn("{} was damaged, and is kept as {}", file.string(), kept);
    }
  }

  const Config& config_;
  const fs::path folder_;
  spdlog::logger& log_;
  std::atomic<std::uint64_t> bytes_{0};
  std::mutex mutex_;                         // Guards the rest.
  std::unique_ptr<lone::BatchStore> store_;  // Null while the log is closed.
  bool commit_failed_ = false;
  std::string refusal_;
  Clock::time_point rested_at_;
};

/// Each batch holds the hash of the one before, and the head that of the last.
bool has_every_batch(const std::string& stored_head, std::uint64_t at_least,
                     const std::function<protocol::Frame(std::uint64_t)>& read) {
  const auto head = protocol::decode_stored<protocol::Head>(stored_head);
  for (auto point = head.point; point.batches > head.erased;) {
    const auto value = read(point.batches);
    if (!value) return false;
    const auto batch = protocol::open_batch(value);
    if (batch->point != point) return false;
    point = batch->previous;
  }
  return !stored_head.empty() && head.point.batches >= at_least;
}

}  // namespace

bool has_lone_log(const fs::path& folder) {
  return fs::exists(folder / kSqliteFile) || fs::exists(folder / kLogFolder);
}

void note_end_of_old_log(const Config& config) try {
  const fs::path folder = config.directory_of(0);
  if (!fs::exists(folder / kSqliteFile)) return;
  const auto status = Client(config, 0, {.timeout = std::chrono::seconds(2)}).node_status();
  if (status.state == "root")
    replace_file(folder / kExpectedFile,
                 std::to_string(static_cast<std::uint64_t>(status.progress.accepted)));
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next start asks the operator
}

void require_convertible_log(const fs::path& folder) {
  if (fs::exists(folder / kSqliteFile) && !fs::exists(folder / kLogFolder))
    require_expected_position(folder, lone::SqliteLog(folder / kSqliteFile));
}

std::unique_ptr<Store> open_lone_log(const Config& config, spdlog::logger& log) {
  return std::make_unique<LoneLog>(config, log);
}

std::string find_vanished_segment(const fs::path& folder) {
  const auto missing = lone::SegmentFolder(folder / kLogFolder).last_missing();
  if (missing == 0) return {};
  return fmt::format("segment {} of {} has gone from its disk", missing, (folder / kLogFolder).string());
}

bool is_lone_log_sound(const Config& config, std::uint64_t batches) {
  const fs::path folder = config.directory_of(0);
  try {
    if (fs::exists(folder / kSqliteFile)) {
      const lone::SqliteLog old(folder / kSqliteFile);
      return has_every_batch(old.head(), batches, [&](std::uint64_t number) { return old.batch(number); });
    }
    lone::BatchStore store(folder / kLogFolder);
    return has_every_batch(store.head(), batches, [&](std::uint64_t number) {
      const auto values = store.read(protocol::batches_between(number - 1, number));
      return values.empty() ? nullptr : values.front();
    });
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace gracetree::cluster
