// A client's way to its servers, and its session.
//
// A change that has no answer may still wait in a server that is paused or cut off. So the client ends its
// session in the log before it sends another, and the replicas then refuse the first.
//
// The first answer that gives the table's id binds the client to that table, and every later call carries it.
#pragma once

#include "remote/connection.hpp"
#include "remote/remote.hpp"

namespace gracetree::remote {

// Any thread may call.
class Link {
 public:
  using Attempt = std::function<grpc::Status(Connection&, grpc::ClientContext&)>;

  Link(Servers target, std::chrono::milliseconds timeout, const classifier::RuleScope& scope);

  std::size_t servers() const { return target_.addresses.size(); }
  v1::Scope scope() const;
  void bind(classifier::TableId table);
  void bind_to_table_of(const auto& answer) {
    if (answer.has_table_id()) bind(answer.table_id());
  }

  // Makes a call that may be repeated, on one server after another, until it works, or the timeout has passed
  // and each has been tried `rounds` times, or each has forgotten a watch's next change. Throws InputError or
  // cluster::Error.
  void ask(const Attempt& attempt, std::size_t rounds = 1);
  // Makes the next call go to the next server.
  void move() { current_ = (current_ + 1) % servers(); }

  struct Route {
    std::shared_ptr<Connection> connection;
    v1::Scope scope;
  };
  // Where changes go now, and under which session. Throws as ask() does, or NoTable.
  Route route() { return route_for(scope().table()); }
  // The same, where a new session needs the right to change `table`. With none, any table will do.
  Route route_for(const std::string& table);
  // Whether the route was made with credentials that the folder no longer has.
  bool is_outdated(const Route& route);
  // Notes a change's receipt, or makes one for a change whose call has failed.
  classifier::ChangeReceipt receive(const v1::Receipt& receipt);
  classifier::ChangeReceipt lose(const grpc::Status& status, const grpc::ClientContext& context);
  // Whether the next change needs another route: one was not judged, and another server's host may do better.
  bool wants_to_move() const { return wants_to_move_; }
  // Whether the change was refused only because its server's host lacks the table, and there are other
  // servers.
  bool may_do_better(const classifier::ChangeReceipt& receipt) const {
    return receipt.effect == classifier::Effect::kRefused &&
           receipt.rejection == classifier::Rejection::kNotHeld && servers() > 1;
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::shared_ptr<Connection> connection_at(std::size_t place);
  // Reads the folder unless that was done within `fresh`, and dials anew if it has changed. The caller holds
  // mutex_.
  void follow_credentials(Clock::duration fresh);
  void dial(cluster::ClientCredentials files);

  const Servers target_;
  std::atomic<std::size_t> current_ = 0;
  std::atomic<bool> wants_to_move_ = false;
  std::atomic<bool> has_unknown_ = false;  // in this session

  std::mutex session_mutex_;  // Guards the next three. It is taken before mutex_.
  std::uint64_t session_ = 0;
  std::weak_ptr<Connection> session_began_at_;
  Clock::time_point routed_at_;

  mutable std::mutex mutex_;  // Guards the rest.
  v1::Scope scope_;
  cluster::ClientCredentials files_;
  Clock::time_point files_read_at_ = Clock::now();
  std::vector<std::shared_ptr<Connection>> connections_;
};

// Throws InputError for the caller's mistakes, and cluster::Error otherwise.
[[noreturn]] void fail(const grpc::Status& status);
// Whether a watch has ended for a reason that holds on every host.
bool ends_watch(const grpc::Status& status, const grpc::ClientContext& context);
// The receipt of a change that had no route, for the exception of Link::route() that is being handled.
classifier::ChangeReceipt refusal_for_no_route();
// Why a call failed, if it is known to have changed nothing but what its receipts say.
std::optional<classifier::Rejection> rejection_of(const grpc::Status& status,
                                                  const grpc::ClientContext& context);

}  // namespace gracetree::remote
