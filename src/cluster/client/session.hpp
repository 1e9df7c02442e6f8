// A Client's side of the socket: a thread that sends requests, resends them after a reconnection, and follows
// the agent's progress.
//
// A position means something only within one history of the log. So the session believes a new incarnation's
// agent only once that agent has confirmed that its log extends the one that the session knew. If the log
// has forgotten that far back, the session goes on, but never calls in force what was open by then.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <map>
#include <vector>

#include "cluster/client/requests.hpp"
#include "cluster/client/waiters.hpp"
#include "cluster/io/known_coordinators.hpp"
#include "cluster/io/ticker.hpp"
#include "gracetree/identity.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/files.hpp"
#include "host/os/own_thread.hpp"

namespace gracetree::cluster {

/// For one thread. Its descriptors never stand in for a closed standard stream.
inline asio::io_context make_io_context() {
  const host::CancellationHeld held;
  host::plug_closed_streams();
  return asio::io_context(1);
}

/// The public calls are thread-safe.
class Session {
 public:
  struct Marks : Progress {
    /// As `healthy`, but it leaves out only the hosts that the log names as behind.
    Position unhurried{};
  };
  /// `in_force`, `healthy` or `unhurried`.
  using Mark = Position Marks::*;

  /// What the session knows of its member.
  struct View {
    /// The domain's word. Empty while no agent is connected.
    std::optional<Membership::State> membership;
    bool takes_records = false;
    FeatureLevel feature_level{};
    /// No more of the log will come: the host has left, the log that the session knew is lost, or the
    /// session is stopped.
    bool ended = false;
    bool log_lost = false;
    Marks progress;
    /// The hosts that may not have passed `progress.healthy`, while that is beyond `progress.unhurried`.
    std::vector<std::string> left_out;
    /// The progress at each time that the log could no longer tell whether it extends the one before.
    std::vector<Marks> unconfirmed;

    [[nodiscard]] bool reached(Mark mark, Position position) const {
      return !log_lost && position <= progress.*mark && !in_doubt(position);
    }
    [[nodiscard]] bool in_doubt(Position position) const {
      return std::ranges::any_of(unconfirmed, [position](const Progress& then) {
        return then.in_force < position && position <= then.accepted;
      });
    }
    /// Whether a wait for the position has nothing more to learn.
    [[nodiscard]] bool settles(Mark mark, Position position) const {
      return reached(mark, position) || ended || in_doubt(position);
    }
  };

  Session(const Config& config, MemberIndex member, ClientOptions options);
  ~Session();

  void request(const Request& request, Client::Done&& done);
  void when(Mark mark, Position position, Client::Done done);
  /// Waits for `unhurried`, and once the allowance has passed, for `healthy` too.
  void when_healthy(Position position, std::chrono::milliseconds allowance, Client::Done done);
  /// Blocks until the view settles the position.
  bool wait_until(Mark mark, Position position, std::chrono::milliseconds timeout);
  /// Blocks. Throws Error with the agent's reason, or if no answer comes.
  nlohmann::json call(const nlohmann::json& request);

  [[nodiscard]] View view() const;
  [[nodiscard]] Incarnation incarnation() const { return trusted_incarnation_; }
  bool wait(std::chrono::milliseconds timeout, const std::function<bool(const View&)>& reached);
  /// Reads the word of the member's domain, without its agent. False if that cannot be done.
  [[nodiscard]] bool domain_admits_readers() const;
  [[nodiscard]] bool is_stopped() const { return stop_.stop_requested(); }
  [[nodiscard]] const ClientOptions& options() const { return options_; }
  /// Their names, by id.
  [[nodiscard]] CoordinatorList coordinators() const {
    return read_coordinators(folder_, cluster_).value_or(coordinators_);
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct Call {
    std::string text;
    std::function<void(std::string_view answer)> answered;
  };
  /// Whether the agent's log is known to extend the one that the session knew.
  enum class Trust : std::uint8_t { kNone, kAsked, kConfirmed, kLogLost };

  void connect();
  void disconnected();
  void hang_up();
  void receive(Frame frame);
  void note_receipts(const Receipts& receipts);
  void note_state(const AgentState& state);
  void note_log_check(std::string_view answer);
  void update_view();
  void watch();
  Waiters& waiters(Mark mark);
  [[nodiscard]] bool has_waiters() const { return !std::ranges::all_of(waiters_, &Waiters::empty); }
  void end_waits();
  void end();
  void collect();
  void send_requests();

  fs::path folder_;
  std::uint64_t cluster_;
  std::string domain_;
  Owner owner_;
  bool on_coordinator_;
  CoordinatorList coordinators_;  // Of the cluster file.
  /// Only thread_ writes it. Writers read it for each record, so it lies among what never changes.
  std::atomic<Incarnation> trusted_incarnation_{};
  /// After a send, further requests gather for a SendGap, up to this. A steady writer then wakes nobody.
  std::chrono::microseconds longest_linger_;
  ClientOptions options_;
  const std::stop_token stop_;
  std::uint64_t client_ = random_id();
  ClientRequests requests_{options_};

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<unsigned> blocked_for_force_{0};
  View view_;             // Guarded by mutex_. Only thread_ writes it.
  std::string obstacle_;  // The same. Why the last try to connect failed, if that is known.

  // The rest belongs to thread_.
  asio::io_context io_ = make_io_context();
  asio::steady_timer linger_{io_};
  std::shared_ptr<Connection> connection_;
  std::optional<AgentState> agent_;  // The latest on this connection.
  Trust trust_ = Trust::kNone;
  std::uint64_t history_ = 0;       // At view_.progress.accepted.
  std::array<Waiters, 3> waiters_;  // For each Mark.
  unsigned watch_ticks_ = 0;        // Until the agent has to be asked again to tell of progress at once.
  std::map<std::uint64_t, Call> calls_;
  Ticker ticker_;
  std::stop_callback<std::function<void()>> on_stop_;
  host::OwnThread thread_;
};

/// Empty if no agent listens in `folder`, or if it accepts nobody. Throws if that cannot be told.
std::optional<Connection::Socket> connect_to_agent(asio::io_context& io, const fs::path& folder);

}  // namespace gracetree::cluster
