// The calls that a server has open.
//
// A local writer's work ends with its process. A Call gives a remote one's the same end: it is made before
// the handler reads or waits, and is stopped once its client has gone or its certificate is no longer good.
#pragma once

#include <grpcpp/server_context.h>

#include <set>

#include "remote/callers.hpp"
#include "remote/memory_budget.hpp"
#include "remote/sockets.hpp"

namespace gracetree::remote {

// Ends a call with this code.
struct Failure : std::runtime_error {
  Failure(grpc::StatusCode given, const std::string& why) : std::runtime_error(why), code(given) {}
  grpc::StatusCode code;
};

class Call;

// Any thread may call.
class Calls {
 public:
  // Past `most`, a tenth more are taken, but only from clients that have few. So one client cannot shut out
  // the others.
  Calls(Callers& callers, const Sockets& sockets, MemoryBudget& memory, std::size_t most)
      : callers_(callers), sockets_(sockets), memory_(memory), most_(most) {}

  static constexpr std::size_t with_reserve(std::size_t most) { return most + most / 10; }

  // Stops the calls that are no longer wanted, or that stand still with memory that others need. To be called
  // a few times a second.
  void sweep();

 private:
  friend class Call;

  void stop_longest_stalled();

  Callers& callers_;
  const Sockets& sockets_;
  MemoryBudget& memory_;
  const std::size_t most_;
  std::mutex mutex_;  // Guards the rest.
  std::set<Call*> open_;
  std::multiset<std::string> clients_;  // the name of each call's
};

// For the handler's thread.
class Call {
 public:
  // Throws Stranger, or Failure if the server is full.
  Call(Calls& calls, grpc::ServerContext& context);
  ~Call();
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  const cluster::ClientRights& rights() const { return rights_; }
  std::stop_token stop_token() const { return stop_.get_token(); }
  // Stops the call and throws, if its client has gone or its certificate is no longer good.
  void require_wanted();
  // The same, for a call whose stream has broken.
  [[noreturn]] void lose_client();

  // As MemoryBudget::Share::hold(), but throws Failure.
  void hold_memory(std::uint64_t bytes, std::chrono::milliseconds patience = {});
  std::uint64_t memory() const { return memory_.bytes(); }
  void note_progress() { memory_.note_progress(); }

  // Reads or writes a piece, and returns what `transfer` does. If that takes long, the call may be stopped
  // for its memory.
  bool await_client(const std::function<bool()>& transfer);

  // As require_wanted(). From then on, the call's failure does not show that it has changed nothing.
  void begin_change();
  bool has_begun_change() const { return has_begun_change_; }

 private:
  friend class Calls;
  using Time = std::chrono::steady_clock::time_point;

  Calls& calls_;
  grpc::ServerContext& context_;
  const Peer peer_;
  const std::string certificate_;
  const cluster::ClientRights rights_;
  std::stop_source stop_;
  MemoryBudget::Share memory_;
  std::atomic<Time> awaits_client_since_ = Time::max();  // while it holds memory
  bool has_begun_change_ = false;
  bool was_swept_ = false;  // Guarded by the mutex of calls_.
};

}  // namespace gracetree::remote
