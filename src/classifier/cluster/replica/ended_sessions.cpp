#include "classifier/cluster/replica/ended_sessions.hpp"

#include "classifier/table/directory.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::string_view kRoot = "classifier.ended-sessions";

std::string_view owner_of(std::string_view author) {
  return author.substr(0, std::min(author.find('/'), SessionList::kMostOwnerBytes));
}

}  // namespace

// With no session, a row is free and its owner means nothing.
struct EndedSessions::Row {
  std::string_view owner() const { return {name.data(), length}; }
  bool is_of(std::string_view other) const { return owner() == other && highest() != 0; }
  std::uint64_t highest() const { return std::ranges::max(sessions); }

  std::array<char, SessionList::kMostOwnerBytes> name;
  std::uint8_t length;
  std::array<std::uint64_t, SessionList::kMostOfOwner> sessions;
};

struct EndedSessions::Kept {
  // The free row, or else the one whose sessions ended longest ago, is given to a new owner.
  Row& row_for(std::string_view owner) {
    const auto own = std::ranges::find_if(rows, [&](const Row& row) { return row.is_of(owner); });
    if (own != rows.end()) return *own;
    Row& row = *std::ranges::min_element(
        rows, {}, [](const Row& each) { return std::pair(each.highest(), each.owner()); });
    ended_through = std::max(ended_through, row.highest());
    host::compiler_fence();  // These two order the steps for the agent that follows a killed one.
    row.sessions.fill(0);
    host::compiler_fence();
    row.length = static_cast<std::uint8_t>(owner.copy(row.name.data(), row.name.size()));
    return row;
  }

  std::uint64_t ended_through;  // for all owners
  std::array<Row, SessionList::kMostOwners> rows;
};

EndedSessions::Kept* EndedSessions::find() const { return domain_.get<Kept>(domain_.root(kRoot).load()); }

EndedSessions::Kept& EndedSessions::make() const {
  give_zeroed_block(domain_, domain_.root(kRoot), sizeof(Kept));
  return *find();
}

bool EndedSessions::has(std::string_view author, std::uint64_t session) {
  const std::string_view owner = owner_of(author);
  GoingOn& known = going_on_[mix(session) % going_on_.size()];
  if (known.session == session && known.owner == owner) return false;
  const auto has_ended_it = [&](const Row& row) {
    return row.is_of(owner) &&
           (session <= std::ranges::min(row.sessions) || std::ranges::count(row.sessions, session) != 0);
  };
  const Kept* const kept = find();
  const bool ended =
      kept != nullptr && (session <= kept->ended_through || std::ranges::any_of(kept->rows, has_ended_it));
  if (!ended) known = {session, std::string(owner)};
  return ended;
}

void EndedSessions::add(std::string_view author, std::uint64_t session) {
  going_on_ = {};
  auto& sessions = make().row_for(owner_of(author)).sessions;
  host::compiler_fence();  // The row has its owner first.
  std::uint64_t& lowest = *std::ranges::min_element(sessions);
  if (session > lowest && std::ranges::count(sessions, session) == 0) lowest = session;
}

SessionList EndedSessions::all() const {
  const Kept* const kept = find();
  if (kept == nullptr) return {};
  SessionList list{kept->ended_through};
  for (const Row& row : kept->rows) {
    for (const std::uint64_t session : row.sessions) {
      if (session != 0) list.by_owner[std::string(row.owner())].insert(session);
    }
  }
  return list;
}

void EndedSessions::become(const SessionList& list) {
  going_on_ = {};
  if (list.by_owner.empty() && find() == nullptr) return;
  Kept& kept = make();
  kept.ended_through = list.ended_through;
  for (Row& row : kept.rows) row = {};
  for (const auto& [owner, sessions] : list.by_owner)
    std::ranges::copy(sessions, kept.row_for(owner).sessions.begin());
}

}  // namespace gracetree::classifier
