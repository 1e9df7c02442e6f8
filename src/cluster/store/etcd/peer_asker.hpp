// Asks the other coordinators about their etcds, allowing for their distance.
#pragma once

#include <asio/post.hpp>

#include "cluster/io/requests.hpp"
#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd {

class PeerAsker {
 public:
  PeerAsker(asio::io_context& io, Requests& requests) : io_(io), requests_(requests) {}

  /// Waits for `timeout` and the peer's quickest round trip, which an answer that comes too late shows too.
  /// Not for the event loop's thread.
  Requests::Reply ask(Coordinator peer, std::string question, std::chrono::milliseconds timeout) {
    const auto promise = std::make_shared<std::promise<Requests::Reply>>();
    auto answer = promise->get_future();
    const auto done = [this, peer, promise, asked_at = Clock::now()](Requests::Reply reply) {
      const auto took = Clock::now() - asked_at;
      if (const auto known = quickest(peer).load(); reply && (known == Clock::duration{} || took < known))
        quickest(peer) = took;
      promise->set_value(std::move(reply));
    };
    asio::post(io_, [this, peer, question = std::move(question), done] {
      requests_.call(peer, Service::kEtcdState, question, kLongestRoundTrip, done);
    });
    if (answer.wait_for(timeout + quickest(peer).load() + requests_.allowance(peer)) !=
        std::future_status::ready)
      return std::nullopt;
    return answer.get();
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kLongestRoundTrip{2};

  /// Zero until one has answered.
  std::atomic<Clock::duration>& quickest(Coordinator peer) {
    const std::lock_guard lock(mutex_);
    return quickest_[peer];
  }

  asio::io_context& io_;
  Requests& requests_;
  std::mutex mutex_;  // Guards the map, but not its values.
  std::map<Coordinator, std::atomic<Clock::duration>> quickest_;
};

}  // namespace gracetree::cluster::etcd
