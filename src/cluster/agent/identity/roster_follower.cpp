#include "cluster/agent/identity/roster_follower.hpp"

#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {

RosterFollower::RosterFollower(Context& context, ResumeState& resume) : context_(context), resume_(resume) {
  if (context.config.heap_bytes < resume.configured_heap)
    resume.heap_lowered_at = now().time_since_epoch().count();
  resume.site = {};
  context.config.members[context.self].site.copy(resume.site.data(), resume.site.size() - 1);
  resume.configured_heap = context.config.heap_bytes;
  context.heap_lowered_at = protocol::Time(protocol::Duration(resume.heap_lowered_at.load()));
}

void RosterFollower::follow(const protocol::Ledger* ledger) {
  if (ledger == nullptr) return;
  if (const CoordinatorList& list = ledger->roster().coordinators(); list.version != listed_) {
    listed_ = list.version;
    context_.transport.learn_coordinators(list);
  }
  if (ledger->roster().changed_at() != followed_) follow_hosts(*ledger);
  const std::uint64_t own = context_.config.heap_bytes;
  const std::uint64_t smallest = ledger->smallest_heap();
  const std::uint64_t heap = smallest != 0 ? std::min(own, smallest) : own;
  if (resume_.heap_bytes != heap) resume_.heap_bytes = heap;
}

void RosterFollower::follow_hosts(const protocol::Ledger& ledger) {
  const protocol::Roster& roster = ledger.roster();
  followed_ = roster.changed_at();
  Directory::Logged logged;
  for (const auto& [id, host] : roster.hosts()) {
    Member member{
        .name = host.name, .address = host.location, .port = host.port, .id = id, .site = host.site};
    (id >= protocol::kFirstAddedId && host.assigned.empty() ? logged.added : logged.others)[id] = member;
    if (host.assigned.empty()) continue;
    member.address = host.assigned;
    logged.added[id] = std::move(member);
  }
  for (const protocol::Unlist& removed : roster.removed()) {
    logged.removed.emplace(removed.id, removed.name);
    if (!may_name_a_host(context_.config, removed.name)) continue;
    context_.transport.learn_revocation(
        removed.name, std::chrono::sys_seconds(std::chrono::seconds(removed.revoked_through)));
  }
  context_.directory().follow(std::move(logged));
}

void RosterFollower::tell_heap(const protocol::Ledger* ledger) {
  if (ledger == nullptr) return;
  const std::uint64_t own = context_.config.heap_bytes;
  if (ledger->roster().heap_of(context_.id()) == own) return;
  const auto request = to_frame(protocol::Requests{.controls = {protocol::Resize{context_.id(), own}}});
  for (const auto coordinators = context_.coordinators(); const MemberId to : coordinators.all())
    context_.transport.send(to, Channel::kProtocol, *request);
}

}  // namespace gracetree::cluster
