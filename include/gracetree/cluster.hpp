// One grace period across many hosts. See docs/cluster.md.
//
// Each member runs one Agent over its own replica of the application's data. Writers submit records through a
// Client. Every replica applies them in log order, and frees what they replaced only once no reader on any
// host can hold it.
#pragma once

#include <concepts>
#include <functional>
#include <iosfwd>
#include <map>
#include <memory>
#include <span>

#include "gracetree/cluster_client.hpp"
#include "gracetree/cluster_config.hpp"
#include "gracetree/cluster_types.hpp"

namespace gracetree {
class Domain;
}

namespace gracetree::cluster {

struct Record {
  Position position{};
  std::string_view update;
  /// An earlier agent of this domain died while applying this record, and may have done any part of it.
  bool interrupted = false;
};

/// The application's copy of the data, kept in the member's domain so that it outlives the agent.
///
/// One thread makes every call. A hook that throws stops the agent; the host then counts as silent.
class Replica {
 public:
  virtual ~Replica() = default;

  /// Makes the change, deterministically, and holds what it unlinks under `record.position`. An update that
  /// makes no sense must be ignored, since every replica will meet it.
  virtual void apply(const Record& record) = 0;
  /// Frees what was held under positions up to `through`. May repeat an earlier position.
  virtual void release(Position through) = 0;
  /// Writes the state after the last applied record. Called on coordinators only.
  virtual void snapshot(std::ostream& out) = 0;
  /// Replaces the whole state, even a half-restored one, with a snapshot. No processor is reading.
  virtual void restore(std::istream& in) = 0;

  /// These bracket each run of apply calls: the place to go busy and prefetch, and to go idle again.
  virtual void begin_batch(std::span<const Record> /*records*/) {}
  virtual void end_batch() {}
};

/// A cluster-wide handler. It gets the same ticket again if its host was lost while running it, so whatever
/// it acts on must recognise a ticket that it has seen. If it throws, it is tried again later.
///
/// It is made from a function of (Position ticket, std::string_view payload), which may also take
/// `bool maybe_ran`. While that is false, no call with this ticket has begun before, on any host.
class Handler {
 public:
  Handler() = default;
  template <std::invocable<Position, std::string_view, bool> Function>
  requires(!std::same_as<Function, Handler>) Handler(Function function) : call_(std::move(function)) {}
  template <std::invocable<Position, std::string_view> Function>
  requires(!std::invocable<Function, Position, std::string_view, bool>) Handler(Function function)
      : call_([function = std::move(function)](Position ticket, std::string_view payload, bool) mutable {
          function(ticket, payload);
        }) {}

  void operator()(Position ticket, std::string_view payload, bool maybe_ran = true) const {
    call_(ticket, payload, maybe_ran);
  }

 private:
  std::function<void(Position, std::string_view, bool)> call_;
};

/// Each is called on one of the agent's threads, and must be quick.
struct Events {
  std::function<void(Position through)> restored;  ///< The replica now holds a checkpoint.
  std::function<void(Position through)> applied;   ///< Before the local grace period starts.
  std::function<void(Position through)> passed;    ///< After it ends, before the host reports it.
  std::function<void(Position through)> freed;     ///< After Replica::release has returned.
  std::function<void(Incarnation)> joined;         ///< This host's processors may read.
  std::function<void(const Report&)> report;       ///< At the root; "breach" also on the fenced host.
};

struct AgentOptions {
  /// Every host must register the same kinds.
  std::map<HandlerKind, Handler> handlers;
  Events events;
  /// For fault drills: while this returns false, nothing passes to or from that member.
  std::function<bool(MemberIndex)> link_up;
};

/// Runs one member. On a coordinator it also starts and tends etcd, as a child that dies with this process.
class Agent {
 public:
  /// Takes the member's folder and port, or throws Error. `domain` and `replica` must outlive the agent.
  Agent(const Config& config, MemberIndex member, Domain& domain, Replica& replica,
        AgentOptions options = {});
  ~Agent();
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  /// Serves until stop(). Throws if the member cannot go on. Stopping is not leaving: the host falls silent.
  void run();
  /// Thread-safe, as is status().
  void stop();
  [[nodiscard]] NodeStatus status() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace gracetree::cluster
