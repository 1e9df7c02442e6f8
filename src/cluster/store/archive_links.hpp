// Carries archived batches between coordinators. Each transfer has a connection and threads of its own, so a
// long one delays no heartbeat, and it fails only if it stops moving.
#pragma once

#include <future>

#include "cluster/agent/context.hpp"
#include "cluster/files/workers.hpp"
#include "cluster/io/stop_flag.hpp"
#include "cluster/store/archive.hpp"

namespace gracetree::cluster {

class ArchiveLinks {
 public:
  /// What peers may ask of this coordinator's archive. Any thread may call these.
  struct Own {
    std::function<Archive::Page(const protocol::KeyRange&)> read;
    std::function<protocol::Frame(const protocol::LogPoint&)> read_file;
    std::function<void(const protocol::LogPoint&, const BatchFiles::Source&)> write_file;
  };
  using Take = std::function<void(std::shared_ptr<const protocol::Batch>)>;

  /// To be made and destroyed on the event loop's thread. Raise `stop` before the latter.
  ArchiveLinks(Context& context, const StopFlag& stop, Own own);
  ~ArchiveLinks();

  /// Gives `take` the batches after `after` in order, through `through` or as far as one peer has them.
  /// With a `proof`, only a peer whose archive has that point will do. False if no peer gives the first.
  /// Thread-safe.
  bool fetch(std::uint64_t after, std::uint64_t through, const Take& take,
             const std::optional<protocol::LogPoint>& proof = std::nullopt);
  /// The file of the batch that ends at `point`. Null if no peer gives it. Thread-safe.
  protocol::Frame fetch_file(const protocol::LogPoint& point);
  /// Starts to send the batch to every other voter. The result is its frame once enough have flushed it to
  /// make a majority with this one, and null once too few will. Thread-safe.
  std::future<protocol::Frame> deposit(const std::shared_ptr<const protocol::Batch>& batch);

 private:
  enum class Ask : std::uint8_t { kRange, kFile, kDeposit };

  std::unique_ptr<Stream> ask(MemberIndex peer, Ask what, std::string_view details);
  /// Each `attempt` has a thread of its own, and throws if it fails.
  std::future<protocol::Frame> try_peers(const std::vector<MemberId>& peers, std::size_t needed,
                                         const std::function<protocol::Frame(MemberIndex)>& attempt);
  void deposit_with(MemberIndex peer, const protocol::Batch& batch);
  std::uint64_t fetch_from(MemberIndex peer, std::uint64_t after, std::uint64_t through, const Take& take);
  bool holds(MemberIndex peer, const protocol::LogPoint& point);
  void serve(Stream& stream);
  void serve_range(Stream& stream, std::string_view request);
  [[nodiscard]] bool is_cut_off(MemberIndex peer) const;

  Context& context_;
  const StopFlag& stop_;
  Own own_;
  std::atomic<MemberIndex> source_;  // The peer that answered last.
  Workers senders_{16};
  std::mutex askers_mutex_;
  std::map<MemberId, Workers> askers_;  // Apart, so a hung peer takes none of another's.
};

}  // namespace gracetree::cluster
