// A client's way to its servers, and its session.
//
// A change that has no answer may still wait in a server that is paused or cut off. So the client ends its
// session in the log before it sends another, and the replicas then refuse the first.
#pragma once

#include <gracetree.grpc.pb.h>

#include <mutex>

#include "remote/remote.hpp"

namespace gracetree::remote {

// Any thread may call.
class Link {
 public:
  using Stub = v1::Rules::Stub;
  using Call = std::function<grpc::Status(Stub&, grpc::ClientContext&)>;

  Link(const Servers& target, std::chrono::milliseconds timeout, const classifier::RuleScope& scope);

  const v1::Scope& scope() const { return scope_; }

  // Makes a call that may be repeated, on one server after another, until it works, or the timeout has passed
  // and each has been tried. Throws InputError or cluster::Error.
  void ask(const Call& call);

  struct Route {
    Stub& stub;
    v1::Scope scope;
  };
  // Where changes go now, and under which session. Throws as ask() does.
  Route route() { return route_for(scope_.table()); }
  // The same, where a new session needs the right to change `table`. With none, any table will do.
  Route route_for(const std::string& table);
  // Notes a change's receipt, or makes one for a change whose call has failed.
  classifier::ChangeReceipt receive(const v1::Receipt& receipt);
  classifier::ChangeReceipt lose(const grpc::Status& status);
  // Whether the next change needs another route: one was not judged, and another server's host may do better.
  bool wants_to_move() const { return wants_to_move_; }

 private:
  struct Server {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<Stub> stub;
  };

  v1::Scope scope_;
  std::vector<Server> servers_;
  std::atomic<std::size_t> current_ = 0;
  std::atomic<bool> wants_to_move_ = false;
  std::atomic<bool> has_unknown_ = false;  // in this session

  std::mutex session_mutex_;  // Guards the next two.
  std::uint64_t session_ = 0;
  Stub* session_began_at_ = nullptr;
};

// Throws InputError for the caller's mistakes, and cluster::Error otherwise.
[[noreturn]] void fail(const grpc::Status& status);

}  // namespace gracetree::remote
