// Measures the distances between the sites, and works out the Routes that suit them.
//
// The root sends a Sounding to one gateway of each site, which passes it to a gateway of each later site.
// Each of them tells the root the round trip of the link by which the sounding came. That is the quickest
// that the transport has seen, so queues do not count, and a survey under load gives the same result. Hosts
// keep no state for it.
//
// A survey follows a takeover, the arrival of a site and a change of the settings, and is repeated every ten
// minutes. A gateway that moves delays its site for a moment, so sites keep their places unless others are
// clearly better.
#pragma once

#include "cluster/protocol/coordinator/root_state.hpp"
#include "cluster/protocol/coordinator/site_tree.hpp"

namespace gracetree::protocol {

class Survey {
 public:
  explicit Survey(const RootState& root) : root_(root) {}

  void receive(Address from, const Echo& echo);
  /// `cover` has the members that answer. Returns what to log, at the end of a survey.
  std::optional<Routes> poll(const MemberSet& cover, PollClock& clock);

 private:
  struct Post {
    std::string site;
    Address gateway = 0;
  };

  /// A gateway that answers, for each of the largest sites.
  [[nodiscard]] std::vector<Post> find_posts(const MemberSet& cover) const;
  [[nodiscard]] std::size_t fewest_under_root() const;
  void consider(const MemberSet& cover, Time now);
  void sound();
  [[nodiscard]] std::optional<std::size_t> post_of(Address gateway) const;
  /// The place that the logged routes give each of these sites, if any.
  [[nodiscard]] std::vector<std::optional<std::size_t>> logged_places(
      const std::vector<std::string>& sites) const;
  [[nodiscard]] SiteTree choose_tree(const SiteMap& distances, const std::vector<std::string>& sites) const;
  [[nodiscard]] std::optional<Routes> conclude() const;

  const RootState& root_;
  Time considered_at_ = kLongAgo;
  std::set<std::string> known_sites_;  ///< Those of the last survey, and those that have come since.
  std::uint64_t sets_ = 0;             ///< As Ledger::sets().
  Time due_at_ = Time::max();
  Time not_before_ = kLongAgo;

  std::vector<Post> posts_;  ///< Empty between surveys.
  /// One way, between a post and a later one. A post's way from the root is listed as that to itself.
  std::map<std::pair<std::size_t, std::size_t>, Duration> ways_;
  std::size_t soundings_ = 0;
  Time sounded_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
