// A client's requests, from the call until the receipt. They travel, and time out, in bundles.
//
// - Each request's callback runs exactly once.
// - A request that may have reached an agent ends with that agent's receipt or with kUnknown, never with a
//   refusal of the client's own.
// - Once the agent has refused records for overload, the client keeps little more in flight than the agent
//   left, and refuses the rest itself. Carrying a flood to the agent and back would take the core that
//   applies the log, and every writer waits for the slowest host.
// - A request that finds no other unanswered is written by its caller, so that no thread has to be woken.
#pragma once

#include <unistd.h>

#include <deque>
#include <mutex>

#include "cluster/client/wire.hpp"
#include "cluster/io/connection.hpp"
#include "cluster/protocol/flow/send_gap.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {

/// add() is thread-safe. The other calls belong to the client's thread.
class ClientRequests {
 public:
  using Clock = std::chrono::steady_clock;

  /// The way to an agent that takes records.
  struct Route {
    std::shared_ptr<Connection> connection;
    Incarnation to{};
    Position log_end{};  ///< As the client knows it.
    FeatureLevel feature_level{};
  };

  explicit ClientRequests(const ClientOptions& options) : options_(options) {}

  /// Returns whether the client's thread has to be woken. Past the limits, calls `done` with kBusy.
  [[nodiscard]] bool add(const Request& request, Client::Done&& done);
  /// Takes what add() has gathered. After a call that finds something, the caller must call again.
  bool collect();

  /// Sends what this connection has not carried. Until rewind(), add() may use the route too.
  void send(const Route& route);
  /// The agent has forgotten whatever it has not answered.
  void rewind();
  void settle(const Receipts& receipts);
  /// Lifts the window if the agent has refused nothing lately. To be called a few times a second.
  void tick(Clock::time_point now);
  /// Ends the requests whose deadline is no later than `through`.
  void give_up(Clock::time_point through, Outcome if_never_sent);
  [[nodiscard]] const protocol::SendGap& send_gap() const { return send_gap_; }

 private:
  struct Bundle {
    std::string bytes;
    std::vector<Client::Done> callbacks;  // Empty ones have run.
    std::vector<bool> is_record;          // For each of them.
    Clock::time_point began;
    std::uint64_t first = 0;
    std::size_t unanswered = 0;
    std::optional<Position> sent_after;  // Set once it has been sent.
    // What each of its requests needs, or the lowest level if the cluster was known to allow them all.
    FeatureLevel needs{};
  };

  // For these three, the caller holds mutex_.
  void begin_bundle();
  bool send_alone(Bundle& bundle);
  void take_first_gathered();

  void collect_sent();
  void set_route(std::optional<Route> route);
  /// Returns how many records that has answered.
  std::size_t settle(Bundle& bundle, const Receipts& receipts);
  void fit_window(const Receipts& receipts, std::size_t records);
  void drop_answered();
  static std::uint32_t waited_ms(const Bundle& bundle);
  static void send_unanswered(const Bundle& bundle, Connection& connection, Incarnation to);

  const ClientOptions& options_;
  const pid_t process_ = ::getpid();

  std::mutex mutex_;             // Guards the fields down to unanswered_bytes_.
  std::deque<Bundle> gathered_;  // Only the first may have been sent.
  std::optional<Route> route_;   // Set only while no request is queued in the connection.
  std::vector<Bundle> spare_;    // Empty, for their buffers.
  std::uint64_t next_request_ = 1;
  FeatureLevel allowed_{};         // The level of the last route.
  bool watched_ = false;           // The client's thread is going to call collect().
  bool hurried_ = false;           // It has been woken for an expedited request.
  std::size_t window_ = SIZE_MAX;  // In a flood, no record is taken while this many are unanswered.
  std::uint64_t shed_ = 0;         // Records refused for that, since collect().
  std::size_t unanswered_ = 0;
  std::size_t unanswered_records_ = 0;
  bool last_was_expedited_ = false;
  std::size_t unanswered_bytes_ = 0;

  Clock::time_point overloaded_at_;
  std::uint64_t shed_untold_ = 0;
  std::deque<Bundle> bundles_;
  std::size_t unsent_ = 0;  // The first that this connection has not carried.
  protocol::SendGap send_gap_;
};

}  // namespace gracetree::cluster
