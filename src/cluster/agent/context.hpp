// What the parts of one agent share. Unless a part says otherwise, it runs on the event loop.
#pragma once

#include <spdlog/logger.h>

#include <atomic>
#include <ctime>
#include <nlohmann/json_fwd.hpp>

#include "cluster/agent/event_loop.hpp"
#include "cluster/agent/submit/verdicts.hpp"
#include "cluster/io/requests.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/protocol/config.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::protocol {
struct Batch;
class Host;
class Ledger;
}  // namespace gracetree::protocol

namespace gracetree::cluster {

/// Gives a client the result of its Session::call. A client that has gone is skipped.
using GiveResult = std::function<void(const nlohmann::json& result)>;
/// Serves one kind of Session::call. Either answers, now or later, or throws with the reason. A client
/// repeats an unanswered call to a restarted agent.
using Verb = std::function<void(const nlohmann::json& request, const GiveResult& answer)>;

/// The log's values of the settings that matter outside the protocol. Any thread may read them.
struct Logged {
  explicit Logged(const Config& first) { take(first); }
  void take(const Config& settings) {
    retired_limit_bytes = settings.retired_limit_bytes;
    log_limit_bytes = settings.log_limit_bytes;
    early_checkpoint_bytes = settings.early_checkpoint_bytes;
    fence_after = settings.fence_after;
  }

  std::atomic<std::uint64_t> retired_limit_bytes, log_limit_bytes, early_checkpoint_bytes;
  std::atomic<std::chrono::milliseconds> fence_after;
};

struct Context {
  EventLoop& loop;
  asio::io_context& io;
  const Config& config;
  MemberIndex self;
  const AgentOptions& options;
  spdlog::logger& log;
  Transport& transport;
  Requests& requests;
  /// Has the state machines polled once the inputs at hand are in.
  std::function<void()> poll_soon;
  Verdicts& verdicts;
  const std::string application;
  const bool private_blocks;  ///< As Replica::has_private_blocks().
  const std::filesystem::path domain_directory;
  const std::string domain_id;
  /// As of the last tick. Any thread may read it.
  std::atomic<bool> is_root{false};
  /// For a while no change has come and no link has broken, so polls can be rare. Any thread may read it.
  std::atomic<bool> is_quiet{false};
  /// See Record::unnamed_log. Any thread may read it.
  std::atomic<bool> log_is_unnamed{false};
  protocol::LogPoint checkpoint;  ///< A checkpointer's newest. Belongs to the event loop.
  /// Where the store's log ended at some moment since this coordinator started. Belongs to the event loop.
  std::optional<protocol::LogPoint> stored_head;
  /// By the request's "verb". Each part adds its own when it is made.
  std::map<std::string, Verb, std::less<>> verbs;
  /// The host's state machine; null unless this host is a member. Call poll_soon after giving it work.
  std::function<protocol::Host*()> host;
  /// Null unless the ledger is known to have reached the head of the log: on a member, or on a coordinator.
  std::function<const protocol::Ledger*()> current_ledger;
  /// If set, it is told of each batch that the replica is given.
  std::function<void(const std::shared_ptr<const protocol::Batch>&)> note_delivery;
  /// The same for the history, which outlasts a change of stores.
  std::function<void(const std::shared_ptr<const protocol::Batch>&)> keep_delivery;
  /// If set, it tells whether the history has batches up to that point that it has yet to flush.
  std::function<bool(const protocol::LogPoint&)> history_must_flush;
  Logged logged{config};
  /// Records that clients made before this may count on a larger heap than the member has now.
  protocol::Time heap_lowered_at{};
  /// Clients' records, loads and rollbacks, as NodeStatus::refused. Belongs to the event loop.
  std::uint64_t refused = 0;

  [[nodiscard]] const Member& member() const { return config.members[self]; }
  /// What other members know this one by. `self` is only its place in this cluster file.
  [[nodiscard]] MemberId id() const { return transport.own_id(); }
  [[nodiscard]] Directory& directory() const { return transport.directory(); }
  /// As this member knows them now. Any thread may ask.
  [[nodiscard]] protocol::Coordinators coordinators() const { return directory().coordinators(); }
  [[nodiscard]] bool is_coordinator() const { return member().role == Role::kCoordinator; }
  [[nodiscard]] protocol::Config protocol_config() const;
};

/// Gives a state machine's driver its network calls.
template <typename Driver>
class Networked : public Driver {
 public:
  explicit Networked(Context& context) : context_(context) {}

  void send(const protocol::Address& to, protocol::Frame frame) override {
    context_.transport.send_shared(to, Channel::kProtocol, frame);
  }
  void reset(const protocol::Address& peer) override { context_.transport.reset(peer); }
  [[nodiscard]] protocol::Duration allowance(const protocol::Address& peer) const override {
    return context_.transport.slowness().allowance(peer);
  }
  [[nodiscard]] protocol::Duration round_trip(const protocol::Address& peer) const override {
    return context_.transport.slowness().round_trip(peer);
  }
  [[nodiscard]] bool is_sending(const protocol::Address& peer) const override {
    return context_.transport.is_sending(peer);
  }
  [[nodiscard]] const protocol::Coordinators* coordinators() const override {
    return &context_.transport.coordinators();
  }

 protected:
  Context& context_;
};

/// Unlike steady_clock it counts the time in which the machine was suspended, so that seems like any other
/// pause. The two must not be compared.
inline protocol::Time now() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  const auto since_boot = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  return protocol::Time(std::chrono::floor<protocol::Duration>(since_boot));
}

inline Position to_public(protocol::Position position) { return Position{position.value}; }

template <typename Event, typename Value>
void emit(const Event& event, const Value& value) {
  if (event) event(value);
  end_forked_child();
}

}  // namespace gracetree::cluster
