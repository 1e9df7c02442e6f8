// Has the replica build a staged file on a thread of its own, while the applier goes on with the log.
//
// - The replica holds at most one staged file. A switch that takes effect, or a discard, ends it.
// - The domain names the load before the replica builds anything, so a later agent discards what is left.
// - The thread lasts as long as the agent, since a structure in the heap dies with the thread that began it.
#pragma once

#include <stop_token>

#include "cluster/agent/loads/load_state.hpp"
#include "cluster/files/file_fetcher.hpp"

namespace gracetree::cluster {

/// Every call but status() belongs on the applier's thread, and may throw what Replica::discard throws.
class Stager {
 public:
  struct Status {
    protocol::LoadId load;
    bool ready = false;
    std::string failure;
    std::uint64_t bytes_read = 0;
    std::uint64_t needed_bytes = 0;  ///< On a coordinator that is ready: the memory that a host needs.
  };

  /// `ended` is called on the staging thread when a build is over. It should have advance() called.
  Stager(Context& context, const Domain& domain, Replica& replica, FileFetcher& fetcher, LoadState& state,
         std::function<void()> ended);
  ~Stager();

  /// Says which file should be staged, if any. advance() acts on it.
  void want(std::optional<protocol::Stage> stage);
  /// Takes the next step toward that, without waiting.
  void advance();
  /// Waits until the file is staged, and throws Error if that fails. False if `give_up` says so first.
  bool require(const protocol::Stage& stage, const std::function<bool()>& give_up);
  /// The switch threw, so the next require() stages the file again.
  void doubt();
  /// The switch has its verdict.
  void finish(bool took_effect);
  /// Stops any build, waits for it, and discards. The next advance() starts again.
  void drop();

  [[nodiscard]] Status status() const;
  static StagedFile describe(const protocol::Stage& stage);

 private:
  void run();
  std::string build(const protocol::Stage& stage, const std::stop_token& stop);
  [[nodiscard]] std::uint64_t bytes_on_a_host() const;
  void discard();

  Context& context_;
  const Domain& domain_;
  Replica& replica_;
  FileFetcher& fetcher_;
  LoadState& state_;
  std::function<void()> ended_;
  std::optional<protocol::Stage> wanted_;
  std::atomic<bool> is_live_{false};  // The first load has no changes to make way for.
  std::atomic<std::uint64_t> bytes_read_{0};
  std::atomic<std::uint64_t> required_{0};  // The last load whose switch the applier has come to.

  mutable std::mutex mutex_;  // Guards the fields down to closing_.
  std::condition_variable changed_;
  std::optional<protocol::Stage> building_;
  std::stop_source stop_building_;
  Status status_;  // Of the build that is running, or else of the last that counts.
  bool closing_ = false;
  std::thread thread_;
};

}  // namespace gracetree::cluster
