// One coordinator's etcd files: a folder for each member that it has been, with its ancestry and seal, and
// the generation that the disk last agreed to.
//
// Only folders whose names this class could have made are read or deleted. A failed call throws, and is never
// taken for a missing or damaged file.
#pragma once

#include <spdlog/logger.h>

#include "cluster/store/etcd/held_folder.hpp"
#include "cluster/store/etcd/wal.hpp"
#include "cluster/store/etcd/writer_watch.hpp"

namespace gracetree::cluster::etcd {

class Disk {
 public:
  Disk(fs::path home, spdlog::logger& log);

  enum class Start : std::uint8_t { kAny, kInPlace };
  /// While etcd is stopped: throws Error if it would run out of space as it starts, even without its spent
  /// files.
  void require_space(Start start) const;
  /// While etcd is stopped: holds the most advanced folder that has voted, if any, and deletes learners'.
  /// Takes the seal, so that no later reading can use it.
  DiskSummary inspect();
  /// While etcd is stopped: leaves the held folder to the operator, as a damaged one.
  void condemn(std::string_view why);
  /// The same for a folder of a history that was given up. That history's generation is forgotten too.
  void abandon();
  /// Flush what DiskSummary's fields of these names say of the held folder.
  void note_left() const;
  void note_given_up() const;
  void record(Generation generation, LogEnd end, const Ancestry& agreed, const Ancestry& displaced);
  /// Before the held folder's log enters the last of these generations.
  void list_ancestry(const Ancestry& ancestry) const;
  /// Readies the folder that inspect() chose to restart alone in `generation`, which was the last recorded.
  void prepare_cold_restart(Generation generation);
  /// Makes an empty folder, and holds it.
  void start_afresh();
  /// Deletes every folder but the one held, or sets it aside if it is damaged or was given up.
  void tidy() const;
  /// Leaves those to the operator instead, since they may hold changes that the log has lost.
  void set_others_aside() const;

  /// Empty if none is held.
  [[nodiscard]] const fs::path& folder() const { return held_.path(); }
  /// As of the last inspect() or is_whole().
  [[nodiscard]] const std::string& fingerprint() const { return fingerprint_; }
  /// The last entry that etcd is known to have applied from it.
  [[nodiscard]] std::uint64_t applied() const { return applied_; }
  void note_applied(std::uint64_t index) { applied_ = std::max(applied_, index); }
  /// Just before etcd starts from the held folder, which no seal then keeps from the operator's word.
  void forget_taken_seal() const;
  /// Just before etcd starts. If this throws, the folder is no longer whole.
  void watch_next_run();
  /// While etcd runs: holds and watches the files that it has made since the last call. Returns whether there
  /// were any. They count only if etcd still runs afterwards.
  [[nodiscard]] bool follow();
  /// While etcd is stopped: whether the folder is in place, nothing but etcd has written to its log since it
  /// was read, and that log has all that etcd has applied.
  [[nodiscard]] bool is_whole();
  /// The held folder is not whole, whatever it looks like.
  void distrust() { is_distrusted_ = true; }
  /// Once etcd has ended for good, and is_whole().
  void seal(const Seal& seal) const;

  /// Whether the held folder or its log has been deleted or replaced.
  [[nodiscard]] bool has_lost_a_file() const { return held_.has_lost_a_file(); }

 private:
  [[nodiscard]] std::vector<fs::path> folders() const;
  [[nodiscard]] fs::path beside(std::string_view suffix) const;
  void take_seal(DiskSummary& summary) const;
  void set_aside(const fs::path& folder, std::string_view why) const;
  /// Deletes a folder whose log has been judged, unless damage may have misled that judgement.
  void remove(const fs::path& folder) const;
  void hold(const fs::path& folder);

  fs::path home_;
  spdlog::logger& log_;
  HeldFolder held_;
  std::optional<Wal> wal_;  // Of that folder, as inspect() found it.
  Ancestry agreed_;         // As last recorded.
  std::uint64_t applied_ = 0;
  WriterWatch writers_;      // Of etcd's last run, until is_whole() has judged that.
  std::string fingerprint_;  // Of the held folder, when it was last read or found whole.
  LogEnd end_;               // Of its log, likewise.
  bool is_distrusted_ = false;
};

}  // namespace gracetree::cluster::etcd
