// The agent's side of the Unix socket: takes its clients' requests and calls, and tells them its state.
#pragma once

#include <map>

#include "cluster/agent/submit/submissions.hpp"
#include "cluster/io/listener.hpp"

namespace gracetree::cluster {

class Gateway {
 public:
  Gateway(Context& context, const fs::path& folder);
  ~Gateway();

  [[nodiscard]] Submissions& submissions() { return submissions_; }
  /// The log has barred what it had not accepted. Its clients reconnect and resend, as after a restart.
  void ask_again();
  /// Tells every client, if it is news, and gives receipts for what has been applied.
  void publish(const AgentState& state);

 private:
  struct Client {
    std::shared_ptr<Connection> connection;
    std::shared_ptr<Submissions::Source> source;  // Null until it has said hello.
    std::optional<AgentState> told;
    protocol::Time told_at;
    protocol::Time watches_until;
  };

  void adopt(Connection::Socket socket);
  void receive(Client& client, Frame frame);
  void call(Client& client, std::string_view body);
  void check_log(Client& client, std::string_view body) const;
  [[nodiscard]] bool wants_progress(const Client& client, protocol::Time now) const;
  void tell(Client& client, protocol::Time now);

  Context& context_;
  std::optional<Listener> listener_;
  Submissions submissions_{context_};
  std::map<const Connection*, Client> clients_;
  std::optional<AgentState> state_;
};

}  // namespace gracetree::cluster
