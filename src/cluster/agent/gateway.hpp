// The agent's side of the Unix socket: takes its clients' requests and gives them verdicts and progress.
#pragma once

#include <map>

#include "cluster/agent/context.hpp"
#include "cluster/client/wire.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class Gateway {
 public:
  Gateway(Context& context, const fs::path& folder);
  ~Gateway();

  void accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position);
  /// The host's session is over, and the fate of what it had not accepted is unknown.
  void forget_waiting();
  /// Tells every client, if it is news.
  void publish(Standing standing, const Progress& progress);

 private:
  struct Client {
    std::shared_ptr<Connection> connection;
    std::uint64_t id = 0;
    std::string told;  // The last progress sent.
  };

  struct Waiter {
    std::weak_ptr<Connection> connection;
    std::uint64_t request;
    bool has_update;
  };

  void accept();
  void receive(Client& client, Frame frame);
  void admit(Client& client, Local type, std::uint64_t request, std::string_view body);
  void call(Client& client, std::uint64_t request, std::string_view body);
  void tell(Client& client);
  void when_applied(protocol::Position position, std::function<void(Receipt)> done);
  void answer_when_applied(const Waiter& waiter, protocol::Position position);
  [[nodiscard]] Receipt receipt_of(protocol::Position position) const;

  Context& context_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer accept_pause_;
  std::map<const Connection*, Client> clients_;
  std::multimap<protocol::Sequence, Waiter> waiting_;
  std::multimap<protocol::Position, std::function<void(Receipt)>> unapplied_;
  protocol::Position applied_;
  std::string progress_;
};

}  // namespace gracetree::cluster
