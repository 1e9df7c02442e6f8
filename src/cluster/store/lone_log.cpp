#include "cluster/store/lone_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <mutex>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/local_store.hpp"

namespace gracetree::cluster {
namespace {

using Clock = std::chrono::steady_clock;
using protocol::decode_stored;

constexpr std::uint64_t kPageBatches = 64;
constexpr std::size_t kCopyPageBytes = 4 << 20;
/// A copy holds up every request, so after one the store rests for a second and this many times as long.
constexpr int kRestPerCopy = 8;

/// The reply has the head, and the ledger as its value if there is one. Throws Malformed unless they agree.
protocol::StoreReply read_head_and_ledger(Store& log) {
  auto reply = log.execute({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
  const auto ledger = decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
  if (reply.head.empty() || ledger.point().batches != decode_stored<protocol::Head>(reply.head).saved)
    throw Malformed("its head or its ledger is missing");
  return reply;
}

/// Null if it is lost. A call that fails throws.
protocol::Frame read_batch(Store& log, std::uint64_t number) {
  try {
    const auto values = log.execute({.read = protocol::batches_between(number - 1, number)}).values;
    return values.size() == 1 ? values.front() : nullptr;
  } catch (const Malformed&) {
    return nullptr;
  }
}

/// Returns how many batches are lost. Throws if a root could not start from the copy.
std::uint64_t copy_log(Store& from, const fs::path& to) {
  const auto start = read_head_and_ledger(from);
  const auto head = decode_stored<protocol::Head>(start.head);
  const auto copy = open_local_store(to);
  copy->execute({.if_head = "", .puts = {{protocol::kHeadKey, protocol::share(std::string(start.head))}}});
  protocol::StoreRequest page{.if_head = start.head};
  std::size_t bytes = 0;
  std::uint64_t lost = 0;
  for (auto number = head.erased + 1; number <= head.point.batches; ++number) {
    auto value = read_batch(from, number);
    if (!value) {
      if (number > head.saved) throw Error("a batch after its ledger is lost");
      value = protocol::share(std::string());
      ++lost;
    }
    bytes += value->size();
    page.puts.emplace_back(protocol::batch_key(number), std::move(value));
    if (bytes < kCopyPageBytes) continue;
    copy->execute(page);
    page.puts.clear();
    bytes = 0;
  }
  if (!start.values.empty()) page.puts.emplace_back(protocol::kLedgerKey, start.values.front());
  copy->execute(page);
  return lost;
}

fs::path write_ahead_log_of(const fs::path& database) { return database.string() + "-wal"; }

/// SQLite removes that log once the database has all of it on disk, and would apply it to any file of that
/// name.
void require_closed(const fs::path& database) {
  if (fs::exists(write_ahead_log_of(database)))
    throw Error(fmt::format("SQLite could not write {} out", database.string()));
}

/// SQLite would take such a log for an empty one, and erase it. It flushes the header before it writes any
/// frame, and a header that it writes over another begins with the same bytes, so no power loss leaves this.
bool has_frames_without_header(const fs::path& database) {
  constexpr std::string_view kMagic = "\x37\x7f\x06";
  constexpr std::size_t kHeaderBytes = 32;
  const auto path = write_ahead_log_of(database);
  if (!fs::exists(path) || fs::file_size(path) <= kHeaderBytes) return false;
  if (File(path, O_RDONLY).read_at(0, kMagic.size()) == kMagic) return false;
  return read_file(path).find_first_not_of('\0', kHeaderBytes) != std::string::npos;
}

class LoneLog : public Store {
 public:
  LoneLog(fs::path file, spdlog::logger& log)
      : file_(std::move(file)), draft_(file_.string() + ".new"), log_(log) {
    remove_draft();
    if (!has_frames_without_header(file_)) open();  // Otherwise each request fails, which the status shows.
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    const std::lock_guard lock(mutex_);
    if (!store_) open();
    try {
      return store_->execute(request);
    } catch (const Malformed&) {
      if (Clock::now() >= rested_at_) try_to_mend();
      throw;  // The root repeats its request.
    }
  }

  [[nodiscard]] StoreHealth health() const override {
    return {.serving = true, .database_bytes = fs::file_size(file_)};
  }

 private:
  void open() {
    if (has_frames_without_header(file_))
      throw Malformed(write_ahead_log_of(file_).string() + ": it has data, but its header is damaged");
    // Nothing is accepted into a copy whose name could still go back to the damaged file.
    sync_directory(file_.parent_path());
    store_ = open_local_store(file_);
  }

  void remove_draft() const {
    std::error_code ignored;
    for (const auto& path : {write_ahead_log_of(draft_), fs::path(draft_.string() + "-journal"), draft_})
      fs::remove(path, ignored);
  }

  void require_no_draft() const {
    if (fs::exists(draft_) || fs::exists(write_ahead_log_of(draft_)))
      throw Error(fmt::format("{} is in the way", draft_.string()));
  }

  void try_to_mend() {
    const auto began = Clock::now();
    try {
      mend();
    } catch (const std::runtime_error& error) {
      if (std::exchange(failure_, error.what()) != error.what())
        log_.warn("{} is damaged, and cannot be copied: {}", file_.string(), error.what());
    }
    remove_draft();
    rested_at_ = Clock::now() + std::chrono::seconds(1) + kRestPerCopy * (Clock::now() - began);
  }

  /// The damage is in SQLite's index, or else the index leads around it.
  std::uint64_t write_draft() {
    try {
      return copy_log(*view_without_index(*store_), draft_);
    } catch (const std::runtime_error&) {
      remove_draft();
      require_no_draft();
      return copy_log(*store_, draft_);
    }
  }

  /// At every step the log's name is that of a whole file, with the same head.
  void mend() {
    require_no_draft();
    if (fs::space(file_).available < fs::file_size(file_)) throw Error("the disk has no room for a copy");
    const auto lost = write_draft();
    require_closed(draft_);
    store_.reset();
    require_closed(file_);
    const auto kept = file_.parent_path() / fmt::format("damaged-log-{:016x}.sqlite", random_id());
    link_durably(file_, kept);  // This also flushes the removal of both write-ahead logs.
    rename_durably(draft_, file_);
    log_.warn("{} was damaged, and is kept as {}; the log goes on in a copy, with {} old batches lost",
              file_.string(), kept.filename().string(), lost);
  }

  const fs::path file_;
  const fs::path draft_;
  spdlog::logger& log_;
  std::mutex mutex_;              // Guards the rest.
  std::unique_ptr<Store> store_;  // Null while the file is closed.
  Clock::time_point rested_at_;
  std::string failure_;
};

}  // namespace

std::unique_ptr<Store> open_lone_log(const fs::path& file, spdlog::logger& log) {
  return std::make_unique<LoneLog>(fs::absolute(file), log);
}

bool is_lone_log_sound(const std::filesystem::path& file, std::uint64_t batches) {
  try {
    if (!std::filesystem::exists(file) || has_frames_without_header(file)) return false;
    const auto log = open_local_store(file);
    const auto head = decode_stored<protocol::Head>(read_head_and_ledger(*log).head);
    if (head.point.batches < batches) return false;
    std::optional<protocol::LogPoint> last;
    for (auto after = head.erased; after < head.point.batches; after += kPageBatches) {
      const auto through = std::min(after + kPageBatches, head.point.batches);
      const auto values = log->execute({.read = protocol::batches_between(after, through)}).values;
      if (values.size() != through - after) return false;
      for (const auto& value : values) {
        const auto batch = protocol::open_batch(value);
        if (last && batch->previous.hash != last->hash) return false;
        last = batch->point;
      }
    }
    return !last || last->hash == head.point.hash;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace gracetree::cluster
