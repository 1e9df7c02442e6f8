// Carries archived batches between coordinators. Each transfer has a connection and threads of its own, so a
// long one delays no heartbeat, and it fails only if it stops moving.
#pragma once

#include "cluster/agent/context.hpp"
#include "cluster/files/workers.hpp"
#include "cluster/io/stop_flag.hpp"
#include "cluster/store/archive.hpp"

namespace gracetree::cluster {

class ArchiveLinks {
 public:
  /// Gives what this coordinator's archive has of a range. Any thread may call it.
  using Read = std::function<Archive::Page(const protocol::KeyRange&)>;
  using Take = std::function<void(std::shared_ptr<const protocol::Batch>)>;

  /// To be made and destroyed on the event loop's thread. Raise `stop` before the latter.
  ArchiveLinks(Context& context, const StopFlag& stop, Read read);
  ~ArchiveLinks();

  /// Gives `take` the batches after `after` in order, through `through` or as far as one peer has them.
  /// False if no peer gives the first. Thread-safe.
  bool fetch(std::uint64_t after, std::uint64_t through, const Take& take);

 private:
  std::uint64_t fetch_from(MemberIndex peer, std::uint64_t after, std::uint64_t through, const Take& take);
  void serve(Stream& stream);
  [[nodiscard]] bool is_cut_off(MemberIndex peer) const;

  Context& context_;
  const StopFlag& stop_;
  Read read_;
  std::atomic<MemberIndex> source_;  // The peer that answered last.
  Workers senders_{16};
};

}  // namespace gracetree::cluster
