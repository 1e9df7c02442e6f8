#include "cluster/store/lone/later_traces.hpp"

#include <set>

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/checkpoints/given_up_changes.hpp"
#include "cluster/agent/fencing/sightings_file.hpp"
#include "cluster/files/cached_log.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/local_store.hpp"
#include "cluster/store/lone/sqlite_log.hpp"

namespace gracetree::cluster::lone {
namespace {

using protocol::decode_stored;
using Trace = std::optional<std::string>;

protocol::Head head_of(Store& store) { return decode_stored<protocol::Head>(store.execute({}).head); }

std::optional<CheckpointHeader> as_checkpoint(const fs::path& file) try {
  return CheckpointHeader::read(file);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

class Search {
 public:
  Search(const Config& config, fs::path database)
      : config_(config), database_(std::move(database)), log_(peek_at_local_store(database_, Peek::kWhole)) {}

  // A write-ahead log only adds to its database, unless the database has since taken in a later one.
  [[nodiscard]] Trace in_database() const {
    const protocol::Head alone = head_of(*peek_at_local_store(database_, Peek::kWithoutWriteAheadLog));
    return is_ahead(alone.point) ? Trace(database_.string() + " alone has later changes") : std::nullopt;
  }

  [[nodiscard]] Trace in_replica() const {
    const std::string& name = config_.members[0].domain;
    const auto domain = Domain::open(name, {.create = false, .housekeeping = false, .log_reports = false});
    const ResumeState* resume = ResumeState::find(domain);
    if (resume == nullptr || resume->cluster != config_.id || !is_ahead(resume->point())) return std::nullopt;
    return fmt::format("the replica in domain {} has later changes", name);
  }

  [[nodiscard]] Trace in_checkpoints() const {
    for (const fs::path& folder : folders()) {
      for (const std::string& name : list_directory(folder)) {
        const auto header = name.ends_with(".checkpoint") ? as_checkpoint(folder / name) : std::nullopt;
        if (!header || header->cluster != config_.id) continue;
        if (is_ahead(CachedLog(folder / CachedLog::kFolder).reach(header->point)))
          return fmt::format("a checkpoint or cache in {} has later changes", folder.string());
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] Trace in_sightings() const {
    const protocol::Ledger ledger = last_ledger();
    for (const protocol::Incarnation seen : SightingsFile::incarnations_in(database_.parent_path())) {
      if (seen != protocol::Incarnation{} && ledger.find(seen) == nullptr && !ledger.departure(seen))
        return "the coordinator has seen a host whose join the log lacks";
    }
    return std::nullopt;
  }

  // A file gets from one member to another only once the log has staged it. The log names it until a
  // checkpoint, which is written later, lets it be trimmed.
  [[nodiscard]] Trace in_loaded_files() const {
    const fs::path own = config_.directory_of(0);
    const protocol::Head head = head_of(*log_);
    std::set<std::string> unnamed;
    for (const fs::path& folder : folders()) {
      for (const std::string& name : list_directory(folder / "files")) {
        const fs::path copy = own / "files" / name;
        if (folder == own || !fs::exists(copy) || as_checkpoint(copy)) continue;
        if (head.erased == 0 || is_newer_than_checkpoints(copy)) unnamed.insert(name);
      }
    }
    for (const FileId& file : last_ledger().files().pins()) unnamed.erase(to_hex(file.digest));
    for (auto number = head.point.batches; number > head.erased && !unnamed.empty(); --number) {
      const auto logged = batch(number);
      for (const protocol::Control& control : logged->controls) {
        if (const auto* stage = std::get_if<protocol::Stage>(&control))
          unnamed.erase(to_hex(stage->file.digest));
      }
    }
    if (unnamed.empty()) return std::nullopt;
    const fs::path file = own / "files" / *unnamed.begin();
    std::ignore = FileCopy::open(file)->read(0);  // Throws if the file may be a damaged checkpoint.
    return "the log lacks the load of " + file.string();
  }

 private:
  [[nodiscard]] bool is_ahead(const protocol::LogPoint& point) const {
    return point.batches > head_of(*log_).point.batches;
  }

  [[nodiscard]] std::vector<fs::path> folders() const {
    std::vector<fs::path> folders;
    for (MemberIndex member = 0; member < config_.members.size(); ++member) {
      if (fs::path folder = config_.directory_of(member); !has_given_up_lost_changes(folder))
        folders.push_back(std::move(folder));
    }
    return folders;
  }

  [[nodiscard]] bool is_newer_than_checkpoints(const fs::path& file) const {
    const fs::path folder = database_.parent_path();
    return std::ranges::all_of(list_directory(folder), [&](const std::string& name) {
      return !name.ends_with(".checkpoint") || fs::last_write_time(folder / name) < fs::last_write_time(file);
    });
  }

  [[nodiscard]] std::shared_ptr<const protocol::Batch> batch(std::uint64_t number) const {
    const auto values = log_->execute({.read = protocol::batches_between(number - 1, number)}).values;
    if (values.size() != 1) throw Malformed("a batch is lost");
    return protocol::open_batch(values.front());
  }

  [[nodiscard]] protocol::Ledger last_ledger() const {
    const auto reply = read_head_and_ledger(*log_, database_);
    auto ledger = decode_stored<protocol::Ledger>(reply.values.empty() ? "" : *reply.values[0]);
    for (const auto last = head_of(*log_).point.batches; ledger.point().batches < last;) {
      const auto next = batch(ledger.point().batches + 1);
      if (next->previous != ledger.point()) throw Malformed("a batch is damaged");
      ledger.apply(*next);
    }
    return ledger;
  }

  const Config& config_;
  const fs::path database_;
  const std::unique_ptr<Store> log_;
};

}  // namespace

std::optional<std::string> find_later_trace(const Config& config, const fs::path& database) {
  for (const auto look : {&Search::in_database, &Search::in_replica, &Search::in_checkpoints,
                          &Search::in_sightings, &Search::in_loaded_files}) {
    try {
      if (Trace trace = (Search(config, database).*look)()) return trace;
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the conversion reports damage
    }
  }
  return std::nullopt;
}

}  // namespace gracetree::cluster::lone
