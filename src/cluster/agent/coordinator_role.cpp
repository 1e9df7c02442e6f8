#include "cluster/agent/coordinator_role.hpp"

#include <asio/post.hpp>

#include "cluster/agent/checkpoints/log_check.hpp"
#include "cluster/client/wire.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::cluster {
namespace {

/// Enough that requests which hang through an election leave threads for those after it.
constexpr std::size_t kStoreThreads = 16;
constexpr std::size_t kMaxStoreRequests = 8 * kStoreThreads;
constexpr std::size_t kReportsKept = 256;
constexpr std::chrono::milliseconds kSightingsPeriod{500};

RootTimes public_times(const protocol::StageTimes& times) {
  return {times.queue, times.commit, times.wave, times.applying, times.grace};
}

Status summary_of(Status status) {
  std::erase_if(status.hosts, [](const HostStatus& host) { return !host.silent && !host.slow; });
  std::stable_partition(status.hosts.begin(), status.hosts.end(), std::mem_fn(&HostStatus::slow));
  status.hosts.resize(std::min(status.hosts.size(), kHostsInSummary));
  status.holders.clear();
  for (Report& report : status.reports) report = {.kind = report.kind};
  return status;
}

}  // namespace

CoordinatorRole::CoordinatorRole(Context& context, std::function<NodeStatus()> local_status)
    : Networked(context),
      local_status_(std::move(local_status)),
      coordinator_(
          protocol::Coordinator::create(context.protocol_config(), context.id(), random_id(), *this, now())),
      fencer_(context, *coordinator_, [this](const protocol::Alert& unfenced) { alert(unfenced); }),
      store_(open_store(context)),
      sightings_file_(context.config.directory_of(context.self), boot_),
      store_threads_("gt-store", kStoreThreads) {
  try {
    for (const auto& [incarnation, time] : sightings_file_.read())
      coordinator_->note_sighting(incarnation, time);
  } catch (const Error& error) {
    context.log.warn("it does not know when hosts were last heard: {}", error.what());
  }
  context.requests.serve(Service::kRootStatus, [this](std::string_view in, const Requests::Respond& respond) {
    if (in.empty()) return respond(root_status());
    answer_when_confirmed(context_, *coordinator_, respond, [this] { return root_status(); });
  });
  context.requests.serve(Service::kSummary,
                         [this](std::string_view, const Requests::Respond& respond) { respond(summary()); });
  context.requests.serve(Service::kNodeStatus, [this](std::string_view, const Requests::Respond& respond) {
    respond(to_text(local_status_()));
  });
  context.requests.serve(Service::kFence, [this](std::string_view in, const Requests::Respond& respond) {
    const protocol::Incarnation incarnation{take<std::uint64_t>(in)};
    const bool is_root = coordinator_->fence(incarnation, protocol::FencedBy::kOperator);
    if (is_root) context_.log.warn("asked to fence incarnation {:016x}", incarnation.value);
    context_.poll_soon();
    respond(is_root ? Requests::Reply("null") : std::nullopt);
  });
  context.requests.serve(Service::kHandOver, [this](std::string_view in, const Requests::Respond& respond) {
    const protocol::Epoch epoch{take<std::uint64_t>(in)};
    const auto successor = in.empty() ? std::nullopt : std::optional(take<protocol::Address>(in));
    const bool has_begun = coordinator_->hand_over(epoch, successor, now());
    context_.poll_soon();
    respond(has_begun ? Requests::Reply("true") : std::nullopt);
  });
}

CoordinatorRole::~CoordinatorRole() = default;

void CoordinatorRole::tick() {
  store_->tend();
  status_ = coordinator_->status(now());
  context_.is_root = status_.is_root;
  // Scrapers now see another root's counts, and would take these for new reports if they came back.
  if (!status_.is_root && status_.root) report_counts_.clear();
  // With several hosts, what is in force follows from their reports, which must not wait for a flush.
  context_.loop.share(context_.transport.coordinators().all().size() == 1 && status_.members.size() == 1);
  summary_.reset();
  if (!context_.stored_head && !reading_head_) read_stored_head();
  fencer_.tick(status_);
  if (!saving_sightings_ && now() - sightings_saved_at_ >= kSightingsPeriod) save_sightings();
}

void CoordinatorRole::save_sightings() {
  saving_sightings_ = true;
  sightings_saved_at_ = now();
  store_threads_.post([this, sightings = coordinator_->sightings()] {
    try {
      sightings_file_.write(sightings);
    } catch (const std::exception&) {
      // What the file has stays true, and it is tried again.
    }
    saving_sightings_ = false;
  });
}

void CoordinatorRole::read_stored_head() {
  reading_head_ = true;
  store_threads_.post([this] {
    std::optional<protocol::LogPoint> head;
    try {
      head = protocol::decode_stored<protocol::Head>(store_->execute({}).head).point;
    } catch (const std::exception&) {
      // The next tick asks again, and the store's health says why.
    }
    asio::post(context_.io, [this, head] {
      reading_head_ = false;
      context_.stored_head = head;
    });
  });
}

void CoordinatorRole::describe(NodeStatus& status, bool awaits_checkpoint) const {
  const auto health = store_->health();
  // Operators take either of the other states as leave to replace the next coordinator's disk.
  const bool ready = !awaits_checkpoint && !health.lacks_log && (status_.is_root || health.serving);
  status.state = !ready ? "starting" : status_.is_root ? "root" : "standby";
  if (awaits_checkpoint && status.detail.empty())
    status.detail =
        status.disk_lacks.empty() ? "it has yet to copy or write a checkpoint" : status.disk_lacks;
  if (health.lacks_log) status.disk_lacks = "it has yet to copy the log";
  status.holds_data = status.disk_lacks.empty();
  const bool votes = context_.transport.coordinators().votes(context_.id());
  if (!votes) status.state = context_.transport.coordinators().lists(context_.id()) ? "learner" : "starting";
  if ((votes ? ready : !awaits_checkpoint) && status.holds_data && health.settled_list)
    status.proven_for = static_cast<std::int64_t>(*health.settled_list);
  status.store_bytes = health.database_bytes;
  status.etcd_pid = health.pid;
  status.lacks_quorum = votes && !health.has_quorum && !status_.is_root;
  status.needs_vouch = health.needs_word;
  if (!status_.problem.empty()) status.detail = status_.problem;
  if (!health.detail.empty()) status.detail = health.detail;
  status.progress.accepted = std::max(status.progress.accepted, to_public(status_.committed));
  status.progress.in_force = std::max(status.progress.in_force, to_public(status_.freed_through));
}

Requests::Reply CoordinatorRole::root_status() {
  status_ = coordinator_->status(now());
  if (!status_.is_root) return std::nullopt;
  return to_text(public_status());
}

// Every host may be scraped, so the answer is made at most once a tick.
Requests::Reply CoordinatorRole::summary() {
  if (!status_.is_root) status_ = coordinator_->status(now());  // It may have taken over since the last tick.
  if (!status_.is_root) return std::nullopt;
  if (!summary_) summary_ = to_text(summary_of(public_status()));
  return summary_;
}

Status CoordinatorRole::public_status() const {
  Status status{.local = local_status_(),
                .epoch = status_.epoch.value,
                .retired_bytes = status_.retired_bytes,
                .reports = {reports_.begin(), reports_.end()},
                .held_for = status_.oldest_open_for,
                .latency_buckets = status_.latency_buckets};
  status.times = public_times(status_.worst_times);
  status.mean_times = public_times(status_.mean_times);
  status.report_counts = report_counts_;
  status.healthy_through = to_public(status_.healthy_through);
  for (const auto& [key, value] : status_.settings) status.settings[key] = spell_setting(key, value);
  status.settings_version = status_.sets;
  if (const protocol::Ledger* ledger = coordinator_->ledger()) status.feature_level = ledger->feature_level();
  status.last_host = status_.last_host;
  for (const protocol::Address other : status_.silent_coordinators)
    status.silent_coordinators.push_back(name_of(other));
  for (const auto& copy : status_.lost_copies)
    status.log_lost.push_back({.name = copy.name, .incarnation = Incarnation{copy.incarnation.value}});
  for (const auto& member : status_.members) {
    const auto& identity = member.identity;
    Holder holder{identity.name, member.silent_for.has_value()};
    status.hosts.push_back({identity.name, Incarnation{identity.incarnation.value}, holder.silent,
                            member.parent, to_public(member.passed), identity.address, identity.site,
                            member.behind, member.slow});
    for (const auto& notice : member.notices) {
      if (notice.kind == protocol::kHolderKind) holder.processors.push_back(notice.name);
    }
    if (member.holds_grace_period || !holder.processors.empty()) status.holders.push_back(std::move(holder));
  }
  status.host_count = status.hosts.size();
  status.behind_count = static_cast<std::uint64_t>(std::ranges::count_if(status.hosts, &HostStatus::behind));
  status.silent_count = static_cast<std::uint64_t>(std::ranges::count_if(status.hosts, &HostStatus::silent));
  return status;
}

void CoordinatorRole::store(protocol::StoreRequest request) {
  if (store_requests_ == kMaxStoreRequests) return;
  ++store_requests_;
  const bool writes = !request.puts.empty();
  if (auto head = writes || request.read ? std::nullopt : store_->head_at_hand())
    return deliver({.id = request.id, .head = std::move(*head)});
  const auto take = [this, id = request.id](protocol::StoreReply reply) {
    reply.id = id;
    take_reply(std::move(reply));
  };
  if (writes && store_->start_write(request, take)) return;
  // Each thread's arena keeps the memory of the largest batch that it has sent, so one thread sends most.
  if (!writes || committing_)
    return store_threads_.post([this, request = std::move(request)] { deliver(execute(request)); });
  committing_ = request.id;
  commit_thread_.post([this, request = std::move(request)] {
    context_.loop.finish_job([this, reply = execute(request)]() mutable { take_reply(std::move(reply)); });
  });
}

void CoordinatorRole::summon_store_leader(protocol::Summons how) {
  store_->summon_leader(how, [this, &io = context_.io] {
    asio::post(io, [this] {
      coordinator_->summons_ended(now());
      context_.poll_soon();
    });
  });
}

protocol::StoreReply CoordinatorRole::execute(const protocol::StoreRequest& request) {
  protocol::StoreReply reply;
  try {
    reply = store_->execute(request);
  } catch (const std::exception& error) {
    reply.error = error.what();
  }
  reply.id = request.id;
  return reply;
}

void CoordinatorRole::deliver(protocol::StoreReply reply) {
  asio::post(context_.io, [this, reply = std::move(reply)]() mutable { take_reply(std::move(reply)); });
}

void CoordinatorRole::take_reply(protocol::StoreReply reply) {
  if (committing_ == reply.id) committing_.reset();
  --store_requests_;
  if (!context_.loop.is_shared()) {
    // With a thread of its own, the next commit is started before this one's batch goes to the children.
    context_.poll_soon();
    return coordinator_->store_replied(std::move(reply), now());
  }
  coordinator_->store_replied(std::move(reply), now());
  // The batch leaves first. The requests that came during the commit are read next, and make the next batch.
  context_.transport.flush();
  asio::post(context_.io, context_.poll_soon);
}

void CoordinatorRole::alert(const protocol::Alert& alert) {
  context_.log.warn("{} on {:?}: {:?}: {:?}", alert.kind, alert.host, alert.name, alert.detail);
  ++report_counts_[alert.kind];
  if (reports_.size() == kReportsKept) {
    // From the commonest kind, so that a flood of crashes does not hide the breach that caused them.
    std::map<std::string_view, std::size_t> counts;
    for (const auto& report : reports_) ++counts[report.kind];
    const auto commonest = std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; });
    reports_.erase(std::ranges::find(reports_, commonest->first, &Report::kind));
  }
  reports_.push_back({alert.kind, alert.host, alert.name, alert.detail});
  emit(context_.options.events.report, reports_.back());
}

void CoordinatorRole::note(std::string_view text) { context_.log.info("{}", text); }

}  // namespace gracetree::cluster
