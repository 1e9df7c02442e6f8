// The two ends of the remote API, with none of gRPC's types. gracetree.proto has what passes between them.
#pragma once

#include "gracetree/classifier/backup.hpp"
#include "service/service.hpp"

namespace gracetree::remote {

struct Servers {
  std::vector<std::string> addresses;  // ADDRESS:PORT
  std::string credentials;             // a folder that `gracetree certificates client` wrote
};

// Uses one server at a time, and moves to the next when that one fails. For one thread, but for wait().
class Client : public service::Service {
 public:
  using Texts = std::map<std::string, std::string>;

  // What `gracetree status` prints on the server's host.
  virtual std::string status(bool json) = 0;
  virtual Texts settings() = 0;
  virtual void set_setting(std::string_view key, std::string_view value) = 0;
  virtual std::vector<cluster::ListedHost> list_hosts() = 0;
  virtual void set_host_address(std::string_view host, std::string_view address) = 0;
  virtual cluster::UpgradeStatus upgrade_status() = 0;
  virtual cluster::UpgradeStatus finish_upgrade() = 0;
  virtual std::string hand_over(std::string_view successor) = 0;
  // Into a folder that is new or empty.
  virtual classifier::BackupEnd back_up(const std::filesystem::path& folder) = 0;
  virtual std::vector<cluster::CoordinatorInfo> list_coordinators() = 0;
  // Gives the newcomer's files, by name.
  virtual Texts add_coordinator(const cluster::Member& newcomer) = 0;
  virtual void remove_coordinators(const std::vector<std::string>& names) = 0;
  // Gives the new hosts' files, by name.
  virtual Texts add_hosts(std::span<const cluster::Member> hosts) = 0;
};

// Dials at the first call.
std::unique_ptr<Client> connect(const Servers& target, std::chrono::milliseconds timeout,
                                const classifier::RuleScope& scope);

struct Serving {
  std::filesystem::path cluster_file;
  std::string host;
  std::string listen;  // ADDRESS:PORT
  // Called with the port once the server is ready. The server stops when it returns.
  std::function<void(int port)> await_end;
};

void serve(const Serving& serving);

}  // namespace gracetree::remote
