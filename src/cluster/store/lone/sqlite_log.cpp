#include "cluster/store/lone/sqlite_log.hpp"

#include <boost/endian/conversion.hpp>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/local_store.hpp"

namespace gracetree::cluster::lone {
namespace {

using protocol::decode_stored;

fs::path write_ahead_log_of(const fs::path& database) { return database.string() + "-wal"; }
/// While this file exists, the end of the write-ahead log is not doubted.
fs::path acceptance_of(const fs::path& database) { return database.string() + "-accepted"; }

/// SQLite takes the first bad checksum in its write-ahead log for the end, and erases the rest. The format is
/// in section 4 of its "Database File Format".
class WriteAheadLog {
 public:
  explicit WriteAheadLog(std::string bytes) : bytes_(std::move(bytes)) {}

  /// SQLite flushes the header before it writes any frame, so no power loss leaves this.
  [[nodiscard]] bool has_frames_without_header() const {
    return bytes_.find_first_not_of('\0', kHeaderBytes) != std::string::npos && !has_header();
  }

  enum class End : std::uint8_t {
    kSound,    ///< Only frames of the file's earlier uses follow the last commit.
    kInDoubt,  ///< A commit was cut short as it was written, or has been damaged since.
    /// Past a bad frame, a commit is followed by a frame that continues its checksum. That commit was flushed
    /// before the next began, and so was the bad frame.
    kPastDamage,
  };

  [[nodiscard]] End end() const {
    if (!has_header()) return End::kInDoubt;
    const std::size_t page_bytes = word(8);
    Checksum previous = stored_checksum(24);
    bool is_past_bad_frame = false;
    bool follows_commit = false;
    bool is_sound = false;
    auto at = kHeaderBytes;
    for (; at + kFrameHeaderBytes + page_bytes <= bytes_.size(); at += kFrameHeaderBytes + page_bytes) {
      const bool has_salt = bytes_.compare(at + 8, 8, bytes_, 16, 8) == 0;
      const Checksum found = checksum(checksum(previous, at, 8), at + kFrameHeaderBytes, page_bytes);
      previous = stored_checksum(at + 16);
      const bool is_whole = has_salt && found == previous;
      if (is_whole && is_past_bad_frame && follows_commit) return End::kPastDamage;
      is_past_bad_frame |= !is_whole;
      follows_commit = word(at + 4) != 0;
      is_sound = is_past_bad_frame ? is_sound && is_of_earlier_use(at) : follows_commit;
    }
    return is_sound && at == bytes_.size() ? End::kSound : End::kInDoubt;
  }

 private:
  using Checksum = std::pair<std::uint32_t, std::uint32_t>;
  static constexpr std::size_t kHeaderBytes = 32;
  static constexpr std::size_t kFrameHeaderBytes = 24;
  static constexpr std::uint32_t kLittleEndianMagic = 0x377f0682;

  [[nodiscard]] std::uint32_t word(std::size_t at) const {
    auto in = std::string_view(bytes_).substr(at);
    return boost::endian::big_to_native(take<std::uint32_t>(in));
  }
  [[nodiscard]] Checksum stored_checksum(std::size_t at) const { return {word(at), word(at + 4)}; }
  [[nodiscard]] Checksum checksum(Checksum sum, std::size_t at, std::size_t size) const {
    for (auto in = std::string_view(bytes_).substr(at, size); !in.empty();) {
      sum.first += take<std::uint32_t>(in) + sum.second;
      sum.second += take<std::uint32_t>(in) + sum.first;
    }
    return sum;
  }
  /// Each use adds one to the first salt, and draws the second.
  [[nodiscard]] bool is_of_earlier_use(std::size_t frame) const {
    const std::uint32_t uses_ago = word(16) - word(frame + 8);
    return uses_ago != 0 && uses_ago <= word(12) && word(frame + 12) != word(20);
  }
  [[nodiscard]] bool has_header() const {
    return bytes_.size() >= kHeaderBytes && word(0) == kLittleEndianMagic &&
           checksum({}, 0, 24) == stored_checksum(24);
  }

  std::string bytes_;
};

void require_acceptance(const fs::path& database, std::string_view doubt) {
  if (fs::exists(acceptance_of(database))) return;
  throw Malformed(
      fmt::format("{} {}. Save what a running host has with `gracetree rules list --local`; then, to go on "
                  "from the last whole change, create the empty file {}",
                  write_ahead_log_of(database).string(), doubt, acceptance_of(database).string()));
}

void refuse_damaged_write_ahead_log(const fs::path& database) {
  const fs::path path = write_ahead_log_of(database);
  if (!fs::exists(path)) return;
  const WriteAheadLog log(read_file(path));
  if (log.has_frames_without_header())
    throw Malformed(path.string() + ": it has data, but its header is damaged");
  const auto end = log.end();
  if (end == WriteAheadLog::End::kPastDamage)
    throw Malformed(path.string() + " is damaged, and has commits after the damage");
  if (end == WriteAheadLog::End::kInDoubt)
    require_acceptance(database, "is cut short or damaged at its end, and may have lost an accepted change");
}

}  // namespace

protocol::StoreReply read_head_and_ledger(Store& log, const fs::path& file) {
  auto reply = log.execute({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
  try {
    const auto ledger = decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
    protocol::require(ledger.point().batches == decode_stored<protocol::Head>(reply.head).saved,
                      "its head or its ledger is missing");
  } catch (const protocol::Malformed& damage) {
    throw Malformed(file.string() + " is damaged: " + damage.what());
  }
  return reply;
}

// The damage is in SQLite's index, or else the index leads around it.
SqliteLog::SqliteLog(fs::path file, const std::optional<std::string>& later_trace) : file_(std::move(file)) {
  refuse_damaged_write_ahead_log(file_);
  if (later_trace) {
    require_acceptance(file_,
                       fmt::format("is missing, old or cut short: {}. Put the right file back if you have it",
                                   *later_trace));
  }
  replace_file(acceptance_of(file_), "");  // A kill from here on may leave an empty write-ahead log.
  indexed_ = open_local_store(file_);
  try {
    unindexed_ = view_without_index(*indexed_);
    start_ = read_head_and_ledger(*unindexed_, file_);
  } catch (const Malformed&) {
    unindexed_.reset();
  }
  if (start_.head.empty()) start_ = read_head_and_ledger(*indexed_, file_);
}

protocol::Frame SqliteLog::batch(std::uint64_t number) const {
  for (Store* source : {unindexed_.get(), indexed_.get()}) {
    if (source == nullptr) continue;
    try {
      const auto values = source->execute({.read = protocol::batches_between(number - 1, number)}).values;
      if (values.size() == 1) return values.front();
    } catch (const Malformed&) {
      // The other source may have the batch.
    }
  }
  return nullptr;
}

void SqliteLog::copy_to(const fs::path& folder) const {
  BatchStore copy(folder);
  copy.resume();
  const auto head = decode_stored<protocol::Head>(start_.head);
  copy.write({.erase = protocol::batches_between(0, head.erased)});
  for (auto number = head.erased + 1; number <= head.point.batches; ++number) {
    auto value = batch(number);
    if (!value) {
      if (number > head.saved)
        throw Malformed(file_.string() + " is damaged: a batch after its ledger is lost");
      value = protocol::share(std::string());
    }
    copy.write({.puts = {{protocol::batch_key(number), std::move(value)}}});
  }
  if (!start_.values.empty()) copy.write({.puts = {{protocol::kLedgerKey, start_.values.front()}}});
  copy.write({.puts = {{protocol::kHeadKey, protocol::share(std::string(start_.head))}}});
  copy.flush();
}

void SqliteLog::close() {
  unindexed_.reset();
  indexed_.reset();
  if (fs::exists(write_ahead_log_of(file_))) throw Error("SQLite could not write " + file_.string() + " out");
  remove_file(acceptance_of(file_));
}

}  // namespace gracetree::cluster::lone
