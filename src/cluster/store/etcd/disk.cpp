#include "cluster/store/etcd/disk.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/files/unused_name.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/store/etcd/ancestry.hpp"
#include "cluster/store/etcd/folder_names.hpp"
#include "cluster/store/etcd/spent_files.hpp"

namespace gracetree::cluster::etcd {
namespace {

/// etcd preallocates two log files of 64 MB.
constexpr std::uintmax_t kSpaceToStart = 160 << 20;
/// A folder that has run has one of them.
constexpr std::uintmax_t kSpaceToResume = 96 << 20;
constexpr const char* kAncestryFile = "ancestry";
constexpr const char* kSealFile = "seal";
constexpr const char* kTakenSealFile = "taken-seal";
constexpr const char* kLeftFile = "left";
constexpr const char* kGivenUpFile = "given-up";
constexpr const char* kGivenUp =
    "an earlier member of etcd may hold changes of a history that the others have given up";

std::istringstream text_of(const fs::path& file) {
  return std::istringstream(fs::exists(file) ? read_file(file) : std::string());
}

/// A missing or damaged file counts as part of a lost disk.
DiskSummary read_record(const fs::path& file) {
  auto text = text_of(file);
  std::uint32_t recorded = 0;
  DiskSummary summary;
  if (LogEnd end; text >> recorded >> end.term >> end.index) summary.end_when_recorded = end;
  summary.generation = Generation{recorded};
  try {
    std::string_view rest = text.view().substr(text.view().find('\n') + 1);
    summary.agreed = take_ancestry(rest);
    if (!rest.empty()) summary.displaced = take_ancestry(rest);  // Release 0.7.0 ignores it.
  } catch (const Malformed&) {
    // The disk takes no side in a fork. Releases before 0.7.0 wrote only the first line.
  }
  return summary;
}

/// Of two fingerprints. The older files may have been deleted as spent.
bool has_same_newest_file(std::string_view one, std::string_view other) {
  return one.substr(one.rfind('/') + 1) == other.substr(other.rfind('/') + 1);
}

Ancestry listed_ancestry(const fs::path& folder) {
  if (!fs::exists(folder / kAncestryFile)) return {};
  const std::string bytes = read_file(folder / kAncestryFile);
  std::string_view in = bytes;
  return take_ancestry(in);
}

}  // namespace

Disk::Disk(fs::path home, spdlog::logger& log) : home_(std::move(home)), log_(log) { make_directory(home_); }

void Disk::require_space(Start start) const {
  const auto needed = start == Start::kInPlace ? kSpaceToResume : kSpaceToStart;
  make_directory(home_);
  if (fs::space(home_).available >= needed) return;
  for (const auto& folder : folders()) remove_spent_files(folder);
  for (const std::string& name : list_directory(home_)) {
    if (name.starts_with(kSetAsidePrefix)) give_back_unused_room(home_ / name);
  }
  if (fs::space(home_).available < needed)
    throw Error("the disk is too full to start etcd in " + home_.string());
}

// A learner's folder counted towards no write, so it is never needed. A damaged one counts as a lost disk,
// but may hold what no other does, so it is left to the operator. So is a voter's that holds its own removal,
// which only a disk that was put back during a rejoin can receive. An earlier voter's folder waits for
// tidy(), since the later one may be a copy of a damaged database.
DiskSummary Disk::inspect() {
  hold({});
  DiskSummary summary = read_record(beside(".generation"));
  fs::path best;
  std::optional<Wal> best_wal;
  for (const auto& folder : folders()) {
    try {
      const Wal wal(folder);
      if (!wal.summary().voter) remove(folder);
      if (!wal.summary().voter || wal.summary().end <= summary.end) continue;
      if (wal.summary().removed) throw Malformed("etcd's log removes its own member");
      summary.ancestry = ancestry_at(listed_ancestry(folder), wal.summary().end);
      best = folder;
      best_wal = wal;
      summary.end = wal.summary().end;
    } catch (const Malformed& damage) {
      set_aside(folder, damage.what());
    }
  }
  hold(best);
  wal_ = std::move(best_wal);
  end_ = summary.end;
  take_seal(summary);
  summary.has_left = !best.empty() && fs::exists(best / kLeftFile);
  summary.is_given_up = !best.empty() && fs::exists(best / kGivenUpFile);
  return summary;
}

void Disk::condemn(std::string_view why) {
  set_aside(held_.path(), why);
  hold({});
}

void Disk::abandon() {
  remove_file(beside(".generation"));
  condemn(kGivenUp);
}

void Disk::note_left() const {
  if (!folder().empty() && !fs::exists(folder() / kLeftFile)) replace_file(folder() / kLeftFile, {});
}

void Disk::note_given_up() const { replace_file(folder() / kGivenUpFile, {}); }

void Disk::set_aside(const fs::path& folder, std::string_view why) const {
  const auto aside = unused_name(home_ / (kSetAsidePrefix + folder.filename().string()));
  log_.warn("{}; its folder is kept as {}", why, aside.string());
  rename_durably(folder, aside);
  give_back_unused_room(aside);
}

// The log loses its name first, so that a deletion which is cut short does not look like damage.
void Disk::remove(const fs::path& folder) const try {
  verify_wal(folder);
  if (fs::exists(folder / "member/wal"))
    rename_durably(folder / "member/wal", unused_name(folder / "member/spent"));
  fs::remove_all(folder);
} catch (const Malformed& damage) {
  set_aside(folder, damage.what());
}

void Disk::record(Generation generation, LogEnd end, const Ancestry& agreed, const Ancestry& displaced) {
  agreed_ = agreed;
  replace_file(beside(".generation"),
               fmt::format("{} {} {}\n", static_cast<std::uint32_t>(generation), end.term, end.index) +
                   encode_ancestry(agreed) + encode_ancestry(displaced));
}

void Disk::list_ancestry(const Ancestry& ancestry) const {
  replace_file(held_.path() / kAncestryFile, encode_ancestry(ancestry));
}

void Disk::prepare_cold_restart(Generation generation) {
  if (!wal_) throw Error("etcd left no log in " + home_.string());
  if (!held_.is_in_place()) throw Error(held_.path().string() + " has changed since it was read");
  list_ancestry(agreed_);
  for (const char* note : {kLeftFile, kGivenUpFile}) remove_file(folder() / note);
  wal_->commit_whole(first_term(generation));
  hold(fs::path(held_.path()));
}

void Disk::start_afresh() {
  const auto folder = home_ / fmt::format("{:0{}x}", random_id(), kFolderNameDigits);
  make_directory(folder);
  hold(folder);
}

void Disk::tidy() const {
  for (const auto& folder : folders()) {
    if (folder == held_.path()) continue;
    fs::exists(folder / kGivenUpFile) ? set_aside(folder, kGivenUp) : remove(folder);
  }
}

void Disk::set_others_aside() const {
  for (const auto& folder : folders()) {
    if (folder != held_.path())
      set_aside(folder, "an earlier member of etcd may hold changes that the log has lost");
  }
}

void Disk::watch_next_run() {
  writers_.end();
  if (!held_.has_log()) return;
  const bool was_distrusted = std::exchange(is_distrusted_, true);
  writers_.follow(held_.newest());
  is_distrusted_ = was_distrusted || !has_same_newest_file(held_.fingerprint(), fingerprint_);
}

bool Disk::follow() {
  held_.follow();
  return held_.has_log() && writers_.follow(held_.newest());
}

// An etcd that ended before it opened its log has left room for one other writer, which the log's end shows.
bool Disk::is_whole() {
  if (is_distrusted_ || !held_.is_in_place() || !held_.has_log()) return false;
  std::string found = held_.fingerprint();
  if (!has_same_newest_file(found, fingerprint_) && !writers_.was_only_etcd(held_.newest())) return false;
  try {
    const auto end = Wal(held_.path()).summary().end;
    if (end == LogEnd{} || end < end_ || end.index < applied_) return false;
    end_ = end;
    fingerprint_ = std::move(found);
    writers_.end();
    return true;
  } catch (const Malformed& damage) {
    log_.warn("{}", damage.what());
    return false;
  }
}

void Disk::seal(const Seal& seal) const {
  replace_file(held_.path() / kSealFile,
               fmt::format("{} {} {} {} {} {}\n", end_.term, end_.index, seal.witness,
                           static_cast<std::uint64_t>(seal.token), seal.expires.count(), seal.lease.count()));
}

void Disk::take_seal(DiskSummary& summary) const {
  if (held_.path().empty()) return;
  const bool is_unused = fs::exists(held_.path() / kSealFile);
  if (is_unused) rename_durably(held_.path() / kSealFile, held_.path() / kTakenSealFile);
  auto text = text_of(held_.path() / kTakenSealFile);
  LogEnd sealed;  // Old files that were copied over the folder would leave its seal in place.
  Coordinator witness = 0;
  std::uint64_t token = 0;
  if (!(text >> sealed.term >> sealed.index >> witness >> token) || sealed != summary.end) return;
  std::int64_t expires = 0;
  std::uint32_t lease = 0;
  text >> expires >> lease;  // Release 0.7.0 wrote neither.
  summary.taken_seal = {witness, Token{token}, WitnessTime(expires), std::chrono::milliseconds(lease)};
  if (is_unused) summary.seal = summary.taken_seal;
}

void Disk::forget_taken_seal() const {
  std::error_code only_delays_a_word;
  fs::remove(held_.path() / kTakenSealFile, only_delays_a_word);
}

std::vector<fs::path> Disk::folders() const { return member_folders(home_); }

fs::path Disk::beside(std::string_view suffix) const { return home_.string().append(suffix); }

void Disk::hold(const fs::path& folder) {
  held_ = HeldFolder();
  wal_.reset();
  applied_ = 0;
  is_distrusted_ = false;
  writers_.end();
  end_ = {};
  held_ = HeldFolder(folder);
  fingerprint_ = folder.empty() ? std::string() : held_.fingerprint();
}

}  // namespace gracetree::cluster::etcd
