// Requests and replies between members, for all that is not the protocol's own traffic.
#pragma once

#include <future>

#include "cluster/io/transport.hpp"

namespace gracetree::cluster {

enum class Service : std::uint8_t {
  kEtcdState,
  kRootStatus,  ///< With any text, the root first has the store confirm it.
  kFence,
  kSurvey,
  kArchiveEnd,
  kFiles,
  kRevoke,
  kHasLogged,
  kVouch,
  kRoster,
  kSummary,
  kFlushTime,
  kProposal,
  kDetour,
  kFinishUpgrade,
  kNodeStatus,
  kHandOver,
};

class Requests {
 public:
  /// Empty if the member did not answer in time, or does not offer the service.
  using Reply = std::optional<std::string>;
  using Respond = std::function<void(Reply)>;
  using Server = std::function<void(std::string_view request, Respond respond)>;

  Requests(asio::io_context& io, Transport& transport) : io_(io), transport_(transport) {}

  /// A server may respond later, from any thread.
  void serve(Service service, Server server) { servers_[service] = std::move(server); }
  void call(MemberIndex to, Service service, std::string_view request, std::chrono::milliseconds timeout,
            Respond done);
  /// For threads other than the event loop's. The future is never ready if the loop has stopped.
  std::future<Reply> call_from_afar(MemberIndex to, Service service, std::string request,
                                    std::chrono::milliseconds timeout);
  /// The same, but waits, and returns in time even if the loop has stopped.
  Reply call_and_wait(MemberIndex to, Service service, std::string request,
                      std::chrono::milliseconds timeout);

  /// For a caller with no Transport. Blocks, and throws as the stream does.
  static Reply call_on(Stream& stream, Service service, std::string_view request, Deadline deadline);

  void receive(MemberIndex from, Channel channel, std::string_view message);
  /// Ends the calls to `member` without waiting for their timeouts.
  void unreachable(MemberIndex member);

  /// What is added to each timeout of a call to that member. Thread-safe.
  [[nodiscard]] std::chrono::milliseconds allowance(MemberIndex to) const {
    return transport_.slowness().allowance(to);
  }

 private:
  struct Call {
    MemberIndex to;
    asio::steady_timer deadline;
    Respond done;
  };

  void give_up_after(std::uint64_t id, std::chrono::milliseconds timeout);
  void finish(std::uint64_t id, Reply reply);

  asio::io_context& io_;
  Transport& transport_;
  std::map<Service, Server> servers_;
  std::map<std::uint64_t, Call> calls_;
};

}  // namespace gracetree::cluster
