// The sessions whose changes are refused; see RuleClient::begin_session(). A session is a position in the
// log.
//
// Only the highest are kept. All below the lowest of those count as ended too, so none is ever forgotten.
#pragma once

#include "classifier/table/directory.hpp"

namespace gracetree::classifier {

// For the applier's thread. Each change is one store, and may be repeated.
class EndedSessions {
 public:
  explicit EndedSessions(Domain domain) : domain_(std::move(domain)) {}

  bool has(std::uint64_t session) {
    std::uint64_t& known = going_on_[mix(session) % going_on_.size()];
    if (known == session) return false;
    const Kept* const kept = find();
    const bool ended =
        kept != nullptr && (session <= std::ranges::min(*kept) || std::ranges::count(*kept, session) != 0);
    if (!ended) known = session;
    return ended;
  }
  void add(std::uint64_t session) {
    if (!has(session)) *std::ranges::min_element(make()) = session;
    going_on_ = {};
  }

  std::vector<std::uint64_t> all() const {
    std::vector<std::uint64_t> sessions;
    if (const Kept* kept = find()) std::ranges::remove_copy(*kept, std::back_inserter(sessions), 0U);
    return sessions;
  }
  void become(std::span<const std::uint64_t> sessions) {
    if (Kept* kept = find()) kept->fill(0);
    for (const std::uint64_t session : sessions) add(session);
  }

 private:
  using Kept = std::array<std::uint64_t, 512>;
  static constexpr std::string_view kRoot = "classifier.sessions";

  Kept* find() const { return domain_.get<Kept>(domain_.root(kRoot).load()); }
  Kept& make() const {
    give_zeroed_block(domain_, domain_.root(kRoot), sizeof(Kept));
    return *find();
  }

  const Domain domain_;
  std::array<std::uint64_t, 64> going_on_{};  // some that have not ended
};

}  // namespace gracetree::classifier
