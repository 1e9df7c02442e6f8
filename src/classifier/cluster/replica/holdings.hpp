// What the hosts say of their placed tables, through cluster::Client::add_up().
#pragma once

#include "classifier/cluster/records/layout.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

class Holdings {
 public:
  static constexpr std::uint32_t kSubject = UINT32_MAX;  // No table has that id.

  // For any thread of the agent: this host's answer.
  static std::vector<cluster::Tally> tallies(const Domain& domain, const std::string& host);

  explicit Holdings(cluster::Tallies answers) : sums_(std::move(answers.sums)) {}

  // The memory that the host can still take. Nothing if it has not answered.
  std::optional<std::uint64_t> free_bytes(std::string_view host) const;
  // Whether it has answered, and had this layout's tables for it by then.
  bool is_current(const Layout& layout, const HostProfile& host) const;
  // Whether it has said that it lacks the table, although that is placed on it.
  bool awaits(std::string_view host, TableId table) const;
  // Gives a table that this host lacks the figures of the holder that is furthest on, if any has answered.
  void fill_in(TableInfo& table) const;

 private:
  const cluster::Tally* find(std::uint64_t topic, std::uint64_t detail) const;

  std::vector<cluster::Tally> sums_;
};

}  // namespace gracetree::classifier
