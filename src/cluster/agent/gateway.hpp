// The agent's side of the Unix socket: takes its clients' requests and gives them verdicts and progress.
#pragma once

#include <map>

#include "cluster/agent/context.hpp"
#include "cluster/client/wire.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class Gateway {
 public:
  using Answer = std::function<void(const nlohmann::json& result)>;

  struct Handlers {
    /// Null unless it takes records.
    std::function<protocol::Host*()> host;
    /// Either answers, now or later, or throws with the reason.
    std::function<void(const nlohmann::json& request, const Answer& answer)> call;
  };

  Gateway(Context& context, const fs::path& folder, Handlers handlers);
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
  };

  void accept();
  void receive(Client& client, Frame frame);
  void admit(Client& client, Local type, std::uint64_t request, std::string_view body);
  void call(Client& client, std::uint64_t request, std::string_view body);
  void tell(Client& client);

  Context& context_;
  Handlers handlers_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer accept_pause_;
  std::map<const Connection*, Client> clients_;
  std::multimap<protocol::Sequence, Waiter> waiting_;
  std::string progress_;
};

}  // namespace gracetree::cluster
