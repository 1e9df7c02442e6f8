// A Client's side of the socket: a thread that sends requests, resends them after a reconnection, and gives
// each exactly one verdict.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <condition_variable>
#include <map>
#include <thread>

#include "cluster/client/wire.hpp"
#include "cluster/io/connection.hpp"
#include "cluster/io/ticker.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {

/// The public calls are thread-safe.
class Session {
 public:
  Session(const Config& config, MemberIndex member, ClientOptions options);
  ~Session();

  /// `body` is the frame after its request number.
  void request(Local type, std::string body, Urgency urgency, Client::Done done);
  void when_in_force(Position position, Client::Done done);
  /// Blocks. Throws Error with the agent's reason, or if no answer comes.
  nlohmann::json call(const nlohmann::json& request);

  [[nodiscard]] Progress progress() const;
  bool wait(std::chrono::milliseconds timeout, const std::function<bool(Standing, const Progress&)>& reached);
  /// Whether the member hears no more of the log. A coordinator is outside too, but follows it.
  [[nodiscard]] bool has_left(Standing standing) const {
    return standing == Standing::kOutside && !on_coordinator_;
  }
  [[nodiscard]] const ClientOptions& options() const { return options_; }
  /// The folder of the member whose agent this session talks to.
  [[nodiscard]] const fs::path& folder() const { return folder_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Request {
    Local type;
    std::string body;
    Client::Done done;
    Clock::time_point deadline;
    bool ever_sent = false;
  };
  using Requests = std::map<std::uint64_t, Request>;

  struct Call {
    std::string text;
    std::function<void(std::string_view answer)> answered;
  };

  void connect();
  void disconnected();
  void receive(Frame frame);
  void note_progress(std::string_view body);
  void abandon_waits();
  void take_inbox();
  void send_requests();
  void settle(Requests::iterator request, Receipt receipt);
  void give_up(Clock::time_point through, Outcome if_never_sent);

  fs::path folder_;
  bool on_coordinator_;
  /// After a send, further requests gather for as long as the agent would hold them. A steady writer then
  /// wakes nobody, and the agent wakes once for each message to its parent.
  std::chrono::microseconds linger_for_;
  ClientOptions options_;
  std::uint64_t client_ = random_id();

  mutable std::mutex mutex_;  // Guards the fields down to progress_. Only thread_ writes the last two.
  std::condition_variable changed_;
  std::vector<Request> inbox_;
  bool inbox_watched_ = false;  // thread_ is going to look at it.
  std::size_t in_flight_ = 0;
  Standing standing_ = Standing::kCatchingUp;
  Progress progress_;

  // The rest belongs to thread_.
  asio::io_context io_{1};
  asio::steady_timer linger_{io_};
  std::shared_ptr<Connection> connection_;
  Requests requests_;
  std::uint64_t last_request_ = 0;
  std::uint64_t sent_through_ = 0;  // On this connection.
  std::multimap<Position, Client::Done> waiting_for_force_;
  std::map<std::uint64_t, Call> calls_;
  Ticker ticker_;
  std::thread thread_;
};

/// For client calls that live in other files.
Session& session_of(Client& client);

/// Throws if no agent listens in `folder`.
Connection::Socket connect_to_agent(asio::io_context& io, const fs::path& folder);

}  // namespace gracetree::cluster
