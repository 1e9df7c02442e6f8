// A RuleClient's calls for labels, rollouts and placement.
//
// The log knows no host's site, so it cannot judge whom a selector picks. The client does that, by the hosts
// that its agent knows of and the labels that its replica has.
#pragma once

#include "classifier/cluster/client/change_encoder.hpp"
#include "classifier/cluster/records/layout.hpp"

namespace gracetree::classifier {

// Each call is as in RuleClient. The caller has just caught up, and gives its table as the host has it now.
class LayoutClient {
 public:
  // The references must outlast it.
  LayoutClient(const cluster::Config& config, cluster::MemberIndex host, cluster::Client& client,
               ChangeEncoder& encoder, std::chrono::milliseconds timeout)
      : config_(config), host_(host), client_(client), encoder_(encoder), timeout_(timeout) {}

  ChangeReceipt label_host(const Table& table, std::string_view host,
                           const std::vector<std::string>& changes);
  // `selector` is for LayoutChange::Kind::kWiden.
  ChangeReceipt take_step(const Table& table, LayoutChange::Kind kind, std::string_view selector,
                          std::optional<std::uint64_t> if_revision);
  // The refusal of a load into this table, for its rollout or for the selector that it is to be staged on.
  std::optional<ChangeReceipt> check_load(const Table& table, const std::optional<std::string>& stage);
  // How many of the table's hosts these would stage, for the receipt.
  std::string count_staged(const Table& table, const Rollout& rollout) const;
  RolloutStatus status(const Table& table);
  std::optional<ChangeReceipt> check_selector(const Table& table, std::string_view text) const;

  // In layout_client_placement.cpp.

  ChangeReceipt place(const Table& table, std::string_view name, std::string_view selector);
  std::vector<TableInfo> tables(const Domain& domain);

 private:
  // For a change of the layout that leaves hosts with other tables.
  std::optional<ChangeReceipt> check_moves(const Table& table, const Layout& before, const Layout& after);
  // Waits until no host that answers lacks a table that the change has given it. Otherwise says which does.
  std::optional<std::string> await_moves(const Domain& domain, const Layout& before, const Layout& after);
  std::vector<HostProfile> known_hosts(const Domain& domain) const;
  std::vector<HostProfile> known_holders(const Table& table) const;
  std::optional<ChangeReceipt> check_staging(const Table& table, std::string_view selector) const;
  ChangeReceipt submit(TableId table, const LayoutChange& change, std::optional<std::uint64_t> if_revision);

  const cluster::Config& config_;
  const cluster::MemberIndex host_;
  cluster::Client& client_;
  ChangeEncoder& encoder_;
  const std::chrono::milliseconds timeout_;
};

// With the reason that RuleClient::interpret() gives, unless there is another.
ChangeReceipt refusal_for(const Table& table, Rejection rejection, std::string reason = {});

// The hosts that the table is placed on, by name, or nothing if it is not placed. Throws cluster::Error.
std::optional<std::vector<std::string>> holders_of(const cluster::Config& config, cluster::MemberIndex host,
                                                   const Domain& domain, std::string_view table);

// A warning that names the placed tables which no host but `leaving` is to hold, or else nothing. It asks a
// running member on this machine, and gives nothing if that fails.
std::string warn_of_stranded_tables(const cluster::Config& config, std::string_view leaving = {});

// As RuleClient::list(Side).
RuleClient::Listing list_side(const Table& table, Side side, std::chrono::milliseconds timeout);

// What the author of an edit by number may not expect, going by the table as this host has it before the
// edit: that the number is in use, or that it names different rules on the two sides of a rollout. Or else
// nothing.
std::string remark_on_edit(const Table& table, const RuleEdit& edit, std::chrono::milliseconds timeout);

// Gives each host the labels that this member has for it.
void add_labels(std::span<cluster::ListedHost> hosts, const Domain& domain);

}  // namespace gracetree::classifier
