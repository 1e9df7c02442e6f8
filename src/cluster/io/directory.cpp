#include "cluster/io/directory.hpp"

namespace gracetree::cluster {

Directory::Directory(const Config& config)
    : coordinators_(coordinators_in(config).addresses(config.founder_count())),
      list_(coordinators_in(config)) {
  if (has_first_coordinators(config)) stored_ = list_;
  const auto ids = config.ids();
  for (MemberIndex place = 0; place < ids.size(); ++place)
    file_.emplace(ids[place], config.members[place]).first->second.id = ids[place];
}

void Directory::follow(Logged logged) {
  const std::lock_guard lock(mutex_);
  logged_ = std::move(logged);
}

bool Directory::follow(const CoordinatorList& list) {
  const std::lock_guard lock(mutex_);
  if (list.version <= list_.version || !list.is_sound()) return false;
  list_ = list;
  coordinators_ = list.addresses(coordinators_.founders());
  for (const auto* part : {&list.listed, &list.removed}) {
    for (const ListedCoordinator& each : *part) listed_coordinators_[each.id] = member_of(each);
  }
  return true;
}

void Directory::note_stored(const CoordinatorList& list) {
  const std::lock_guard lock(mutex_);
  stored_ = list;
}

CoordinatorList Directory::coordinator_list() const {
  const std::lock_guard lock(mutex_);
  return list_;
}

CoordinatorList Directory::stored_coordinators() const {
  const std::lock_guard lock(mutex_);
  return stored_;
}

void Directory::note_hearsay(const Member& member) {
  const std::lock_guard lock(mutex_);
  hearsay_[member.id] = member;
}

// Nobody could be asked for a coordinator's address again.
void Directory::forget_hearsay(MemberId id) {
  const std::lock_guard lock(mutex_);
  if (!coordinators_.is_one(id)) hearsay_.erase(id);
}

protocol::Coordinators Directory::coordinators() const {
  const std::lock_guard lock(mutex_);
  return coordinators_;
}

std::optional<Member> Directory::first_of(std::initializer_list<const Members*> sources, MemberId id) const {
  const std::lock_guard lock(mutex_);
  for (const Members* source : sources) {
    const auto found = source->find(id);
    if (found != source->end() && !logged_.removed.contains({id, found->second.name})) return found->second;
  }
  return std::nullopt;
}

std::optional<Member> Directory::find(MemberId id) const {
  return first_of({&logged_.added, &file_, &listed_coordinators_, &logged_.others, &hearsay_}, id);
}

// The cluster file may be stale, or may give the only address that this machine can reach.
std::vector<Member> Directory::homes(MemberId id) const {
  const auto first = find(id);
  if (!first) return {};
  const auto last = first_of({coordinators().is_one(id) ? &hearsay_ : &logged_.others}, id);
  if (!last || last->name != first->name || last->port == 0 ||
      (last->address == first->address && last->port == first->port))
    return {*first};
  return {*first, *last};
}

std::optional<Member> Directory::find_heard(MemberId id) const { return first_of({&hearsay_}, id); }

std::optional<Member> Directory::find_listed(MemberId id) const {
  return first_of({&logged_.added, &file_, &listed_coordinators_}, id);
}

std::string Directory::name_of(MemberId id) const {
  const auto member = find(id);
  return member ? member->name : "member " + std::to_string(id);
}

bool Directory::is_removed(const Member& member) const {
  const std::lock_guard lock(mutex_);
  return logged_.removed.contains({member.id, member.name});
}

std::vector<Member> Directory::hosts() const {
  const std::lock_guard lock(mutex_);
  Members all;
  for (const Members* source : {&logged_.added, &file_, &logged_.others})
    all.insert(source->begin(), source->end());
  std::vector<Member> hosts;
  for (auto& [id, member] : all) {
    if (member.role == Role::kHost && !logged_.removed.contains({id, member.name}))
      hosts.push_back(std::move(member));
  }
  return hosts;
}

}  // namespace gracetree::cluster
