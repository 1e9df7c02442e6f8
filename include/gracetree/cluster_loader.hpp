// Submitting a change that is too large for a record. See docs/internals/recovery.md.
//
//   const LoadReceipt receipt = Loader(config, config.index_of("host0")).load("policy.bin");
//
// Limits: one load at a time in a cluster, with a header of 4 KiB. Costs: each member holds the file on disk,
// and its replica holds the staged data beside the live data until the switch.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <iosfwd>
#include <string>
#include <string_view>

#include "gracetree/cluster_config.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree::cluster {

/// One attempt to load a file. Loading the same contents again is another load.
enum class LoadId : std::uint64_t {};

/// Names a part of the application's data that is loaded and rolled back by itself, such as one table.
using Part = std::uint32_t;
/// How many parts that exist may have had a load, part 0 among them. Below FeatureLevel::k0_8 it is 257.
inline constexpr std::size_t kMaxParts = 10'001;
/// For a load that cannot be rolled back, and so needs no part. It needs FeatureLevel::k0_8.
inline constexpr Part kNoPart = 0xFFFF'FFFF;

/// The most that a load's header may hold.
inline constexpr std::size_t kMaxLoadHeaderBytes = 4096;

enum class LoadStep : std::uint8_t {
  kStoring,   ///< The contents go to this host's agent.
  kWaiting,   ///< For a root, for an earlier load, or for the coordinators' copy of the earlier state.
  kBuilding,  ///< Members fetch the file and stage it.
};

struct LoadProgress {
  LoadStep step = LoadStep::kStoring;
  /// Bytes that this host has stored, or has given to Replica::stage.
  std::uint64_t done = 0;
  /// Zero while it is not known.
  std::uint64_t total = 0;
};

struct LoadOptions {
  /// Given to Replica::stage with the contents, and to Replica::decide as the update of the switch.
  std::string_view header;
  /// How long the load may go without an agent or a root. One that advances may take any time.
  std::chrono::milliseconds timeout{10'000};
  /// Called on the caller's thread, a few times a second. While records flow the switch needs an answer from
  /// that thread, so a call that blocks for 10 s can get the load refused.
  std::function<void(const LoadProgress&)> progress;
  Part part = 0;
  /// For a program that loads on behalf of another, such as a server. Called on the caller's thread each time
  /// that the switch needs to know that the load is still wanted. It should ask the other program, and return
  /// once that has answered. If this or `progress` throws, the load ends as if its caller had died, and the
  /// exception passes on.
  std::function<void()> confirm{};
};

enum class LoadOutcome : std::uint8_t {
  kSwitched,  ///< It took effect.
  kRejected,  ///< The switch is in the log, and the replicas' verdict has a cause.
  kRefused,   ///< No switch is in the log, and none ever will be.
  kUnknown,   ///< No verdict came in time. It takes effect once or not at all.
};

struct LoadReceipt {
  LoadOutcome outcome = LoadOutcome::kUnknown;
  /// Of the switch, for Client::wait_in_force.
  Position position{};
  Verdict verdict;
  /// For kRefused and kUnknown, a sentence for an operator.
  std::string reason;
  /// For kRefused: kRejected if the load itself was judged, and otherwise why it never came to that.
  Outcome refusal = Outcome::kRejected;

  explicit operator bool() const { return outcome == LoadOutcome::kSwitched; }
};

/// Submits files through one host's agent on this machine. Every replica stages the file beside its live
/// data, and then switches to it at one place in the log. Loads take turns; records and frees go on
/// meanwhile.
///
/// The calls block, and may run on several threads at once. A load whose caller dies takes effect
/// whole or leaves nothing behind, and does so before any record that is then submitted through any host.
class Loader {
 public:
  /// Does not wait for the agent to be running.
  Loader(const Config& config, MemberIndex member);

  /// Loads what `write` writes. If `write` throws, nothing is loaded and the exception passes on.
  [[nodiscard]] LoadReceipt load(const std::function<void(std::ostream& contents)>& write,
                                 const LoadOptions& options = {}) const;
  /// Loads a file's bytes. Throws Error if it cannot be read.
  [[nodiscard]] LoadReceipt load(const std::filesystem::path& file, const LoadOptions& options = {}) const;
  /// Loads the part's snapshot from just before its last load() that took effect, so doing it twice gives the
  /// same state. It is refused if there was none before the call, or with Verdict::kOvertaken if another
  /// takes effect while it waits.
  [[nodiscard]] LoadReceipt roll_back(const LoadOptions& options = {}) const;

 private:
  Config config_;
  MemberIndex member_;
};

}  // namespace gracetree::cluster
