// How the log names files (loads, checkpoints and rollback images), and what machines say about them.
#pragma once

#include <array>
#include <optional>

#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::protocol {

/// Names a file in the store of files. The protocol only compares ids.
struct FileId {
  std::array<std::uint8_t, 32> digest{};
  std::uint64_t bytes = 0;  ///< Of the file's contents.

  friend auto operator<=>(const FileId&, const FileId&) = default;
  static void fields(auto& self, auto& visit) { visit(self.digest, self.bytes); }
};

/// A file that holds a replica's content at one point of the log.
struct CheckpointFile {
  LogPoint point;
  FileId file;

  friend bool operator==(const CheckpointFile&, const CheckpointFile&) = default;
  static void fields(auto& self, auto& visit) { visit(self.point, self.file); }
};

/// One attempt to load a file, chosen at random.
using LoadId = Number<struct LoadTag>;

inline constexpr std::size_t kMaxStageHeaderBytes = 64 << 10;

/// Asks for a file to be pinned, flushed by the coordinators and built by every member. The root then logs a
/// Switch or an Abort. The end of the origin's session aborts it too.
struct Stage {
  LoadId load;
  Incarnation origin;
  Session session;
  std::uint64_t loads_before = 0;  ///< FileLedger::loads_ended(), which bars a late repeat.
  FileId file;
  Blob header;                   ///< The update of the Switch record.
  std::uint64_t time_ms = 0;     ///< That of the batch in which the root logs the Stage.
  std::uint32_t part = 0;        ///< Of the application's data.
  FeatureLevel feature_level{};  ///< That of the same batch, and so of the Switch.

  static void fields(auto& self, auto& visit) {
    visit(self.load, self.origin, self.session, self.loads_before, self.file, self.header);
    if (visit.version() >= 4) visit(self.time_ms);
    if (visit.version() >= 4) visit(self.part, self.feature_level);
  }
  void after_decode() const { require(header.bytes.size() <= kMaxStageHeaderBytes, "a header is too large"); }
};

/// What a load's origin knows of the program that waits for the load.
enum class LoaderState : std::uint8_t {
  kAbsent,  ///< Also from every other machine. A load that no machine says more of is aborted.
  kLate,    ///< Connected, but it has left a question unanswered for a heartbeat.
  kAnswering,
  kLast = kAnswering,
};

/// How far one machine, or a subtree, has come with a staged file. But for `confirmed`, it is only a hint
/// to the root.
struct Readiness {
  /// The Stage's `loads_before` plus one, or 0 if this is about no load.
  std::uint64_t number = 0;
  std::uint32_t ready = 0;  ///< Members that have built the file, and could switch at once.
  LoaderState loader = LoaderState::kAbsent;
  std::string failure;      ///< Why a machine cannot take the file, with its name. This aborts the load.
  std::uint32_t built = 0;  ///< Coordinators that have built the file, or cannot apply the log as it is.
  std::uint64_t needed_bytes = 0;  ///< The most memory that a coordinator's replica took with the file built.
  bool arriving = false;           ///< More of the file has lately reached a coordinator that lacks it.
  Position confirmed;  ///< The loader has answered a question that the origin put after it had this record.
  /// All that is arriving comes from other coordinators. One of release 0.7.0 never says so.
  bool second_hand = false;

  /// News of a later load replaces news of an earlier one.
  void merge(const Readiness& other) {
    if (other.number > number) {
      *this = other;
    } else if (other.number == number) {
      ready += other.ready;
      built += other.built;
      needed_bytes = std::max(needed_bytes, other.needed_bytes);
      loader = std::max(loader, other.loader);
      confirmed = std::max(confirmed, other.confirmed);
      if (other.arriving) second_hand = other.second_hand && (second_hand || !arriving);
      arriving = arriving || other.arriving;
      if (failure.empty()) failure = other.failure;
    }
  }
  friend bool operator==(const Readiness&, const Readiness&) = default;
  static void fields(auto& self, auto& visit) {
    visit(self.number, self.ready, self.loader, self.failure, self.built, self.needed_bytes, self.arriving,
          self.confirmed, self.second_hand);
  }
};

/// What one coordinator has on its disk. Trimming and switching rely on it.
struct StoredFiles {
  std::vector<FileId> flushed;  ///< The pinned files that are whole and synced.
  /// The latest few synced checkpoints of the log that this replica follows. The root logs the newest that
  /// two coordinators list.
  std::vector<CheckpointFile> checkpoints;

  friend bool operator==(const StoredFiles&, const StoredFiles&) = default;
  static void fields(auto& self, auto& visit) { visit(self.flushed, self.checkpoints); }
};

}  // namespace gracetree::protocol
