#include <fmt/format.h>

#include <future>
#include <tuple>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/client/session.hpp"
#include "cluster/client/settings.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 50ms;
/// A host that died a moment ago is named silent well within this.
constexpr auto kSilenceWait = 3s;

template <typename Start>
Receipt wait_for_receipt(Start start) {
  const auto promise = std::make_shared<std::promise<Receipt>>();
  auto future = promise->get_future();
  start([promise](Receipt receipt) { promise->set_value(receipt); });
  return future.get();
}

Status status_of_root(Client& client, Clock::time_point deadline) {
  for (;; host::sleep_for(kPoll)) {
    if (auto status = client.status(); status.root) return status;
    if (Clock::now() > deadline) throw Error(std::string(describe(Outcome::kNoQuorum)));
  }
}

bool lists(const std::vector<HostStatus>& hosts, Incarnation incarnation) {
  return std::ranges::count(hosts, incarnation, &HostStatus::incarnation) > 0;
}

/// A host that is cut off stays joined, and knows only of the log as it was. This writes nothing, so it works
/// at every cap.
void catch_up(Client& client, Session& session, Clock::time_point deadline) {
  const auto end = confirmed_status(session, deadline).local.progress.accepted;
  for (auto local = client.node_status(); local.progress.accepted < end; local = client.node_status()) {
    // The agent refuses unless the host is a member. One that is leaving still is.
    if (!local.joined()) session.call({{"verb", "handlers"}});
    if (Clock::now() > deadline) throw Error(local.name + " is behind the log; ask another host");
    host::sleep_for(kPoll / 10);
  }
}

/// The host's incarnations that hold up the cluster, in the order of their seats.
std::vector<HostStatus> incarnations_of(const Status& status, std::string_view host) {
  std::vector<HostStatus> all = status.hosts;
  // A copy of a lost log holds up writers, though that log may know nothing of its incarnation.
  for (const auto& copy : status.log_lost) {
    if (copy.incarnation != Incarnation{} && !lists(all, copy.incarnation)) all.push_back(copy);
  }
  std::erase_if(all, [host](const HostStatus& each) { return each.name != host; });
  if (all.empty()) throw Error(fmt::format("{:?} is not a member, so it holds nothing up", host));
  return all;
}

std::vector<Incarnation> await_silent(Client& client, std::string_view host, Clock::time_point deadline) {
  for (const auto patience = Clock::now() + kSilenceWait;; host::sleep_for(kPoll)) {
    const Status status = status_of_root(client, deadline);
    const std::vector<HostStatus> all = incarnations_of(status, host);
    std::vector<Incarnation> silent;
    for (const HostStatus& each : all) {
      if (each.silent) silent.push_back(each.incarnation);
    }
    const auto lost = std::ranges::find(status.log_lost, host, &HostStatus::name);
    if (silent.empty() && lost != status.log_lost.end()) {
      const Incarnation copy =
          lost->incarnation != Incarnation{} ? lost->incarnation : all.back().incarnation;
      throw Error(
          fmt::format("{} has applied changes that the log has lost; to give them up, name the incarnation "
                      "to fence: {:016x}",
                      host, static_cast<std::uint64_t>(copy)));
    }
    // A host runs one incarnation at a time, so any other that is not silent yet is about to be named.
    const bool is_settled = !silent.empty() && all.size() - silent.size() <= 1;
    if (!is_settled && Clock::now() < patience) continue;
    if (silent.empty()) throw Error(fmt::format("{} is answering, and has no silent incarnation", host));
    // With no answer from the host, its newest life may only be cut off, while the caller means an older one.
    if (silent.size() > 1 && silent.size() == all.size()) {
      std::string numbers;
      for (const Incarnation each : silent)
        numbers += fmt::format(" {:016x}", static_cast<std::uint64_t>(each));
      throw Error(
          fmt::format("{} has several silent incarnations, and one may still be running; name the "
                      "incarnation to fence:{}",
                      host, numbers));
    }
    return silent;
  }
}

void commit_fences(Client& client, Session& session, std::vector<Incarnation> left,
                   Clock::time_point deadline) {
  while (!left.empty()) {
    for (const Incarnation each : left) {
      if (Clock::now() >= deadline) throw Error("the root has not committed the fence; try again");
      session.call({{"verb", "fence"}, {"incarnation", each}});
    }
    host::sleep_for(kPoll);
    const auto status = status_of_root(client, deadline);
    std::erase_if(
        left, [&](Incarnation each) { return !lists(status.hosts, each) && !lists(status.log_lost, each); });
  }
}

Status ask_status(Session& session, const char* verb) {
  Status status;
  if (const auto answer = session.call({{"verb", verb}}); !answer.is_null()) {
    answer.get_to(status);
    status.root = status.local;
  }
  status.local = session.call({{"verb", "node"}}).get<NodeStatus>();
  return status;
}

}  // namespace

std::string_view describe(Outcome outcome) {
  switch (outcome) {
    case Outcome::kOk:
      return "accepted";
    case Outcome::kRetiredLimit:
      return "refused: too many retired bytes wait to be freed; `gracetree status` shows who holds them. "
             "Bring that host back, or fence it if it is off, or run `gracetree settings set reclaim host`; "
             "an edit with --emergency may pass meanwhile";
    case Outcome::kStoreFull:
      return "refused: the log is full, because a host is silent or the coordinators cannot write "
             "checkpoints";
    case Outcome::kNoQuorum:
      return "refused: no root can be reached that takes changes; `gracetree status` says why, and what to "
             "do";
    case Outcome::kBusy:
      return "refused: too many requests are waiting";
    case Outcome::kTooLarge:
      return "refused: a record holds at most 8 MiB";
    case Outcome::kNotMember:
      return "refused: this member is a coordinator, or a host that has left or been fenced";
    case Outcome::kRejected:
      return "rejected: the record is in the log, but failed its conditions and had no effect";
    case Outcome::kNoHandler:
      return "refused: no member of the cluster runs that kind of handler";
    case Outcome::kLogLost:
      return "refused: the cluster has lost records that this client knew of; check its data, and start a "
             "new client";
    case Outcome::kNeedsUpgrade:
      return "refused: this needs a feature of release 0.8.0, which the cluster does not allow yet; upgrade "
             "every "
             "member, and then run `gracetree upgrade finish`";
    case Outcome::kUnknown:
      break;
  }
  return "no answer came in time; the change may still take effect, once";
}

Client::Client(const Config& config, MemberIndex member, ClientOptions options) {
  const host::CancellationHeld held;
  session_ = std::make_unique<Session>(config, member, options);
}

Client::~Client() {
  const host::CancellationHeld held;
  // Not reset(), which clears the pointer first: the last callbacks may still use this client.
  session_.get_deleter()(session_.get());
  std::ignore = session_.release();
}

void Client::submit(const Submission& submission, Done accepted) {
  if (submission.update.size() + submission.payload.size() > kMaxRecordBytes) {
    return accepted({Outcome::kTooLarge});
  }
  session_->request({Request::Kind::kSubmit, submission}, std::move(accepted));
}

Receipt Client::submit(const Submission& submission) {
  return wait_for_receipt([&](Done done) { submit(submission, std::move(done)); });
}

bool Client::wait_in_force(Position position, std::chrono::milliseconds timeout) {
  return session_->wait_until(&Progress::in_force, position, timeout);
}

void Client::when_in_force(Position position, Done done) {
  session_->when(&Progress::in_force, position, std::move(done));
}

bool Client::wait_healthy(Position position, std::chrono::milliseconds timeout,
                          std::chrono::milliseconds allowance) {
  if (allowance > 0ms) {
    if (session_->wait_until(&Session::Marks::unhurried, position, std::min(allowance, timeout))) return true;
    if (allowance > timeout) return false;
    timeout -= allowance;
  }
  return session_->wait_until(&Progress::healthy, position, timeout);
}

void Client::when_healthy(Position position, Done done, std::chrono::milliseconds allowance) {
  session_->when_healthy(position, allowance, std::move(done));
}

void Client::synchronize(Urgency urgency, Done done) {
  session_->request({urgency == Urgency::kExpedited ? Request::Kind::kExpedite : Request::Kind::kSynchronize},
                    [session = session_.get(), done = std::move(done)](Receipt receipt) {
                      if (!receipt) return done(receipt);
                      session->when(&Progress::in_force, receipt.position, done);
                    });
}

Receipt Client::synchronize(Urgency urgency) {
  return wait_for_receipt([&](Done done) { synchronize(urgency, std::move(done)); });
}

bool Client::wait_until_joined(std::chrono::milliseconds timeout) {
  const auto joined = [](const Session::View& view) { return view.membership == Membership::State::joined; };
  const auto deadline = Clock::now() + std::min(timeout, kForever);
  for (;;) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (session_->wait(std::min<std::chrono::milliseconds>(left, kPoll), joined)) return true;
    if (!session_->view().membership && session_->domain_admits_readers()) return true;
    if (left <= kPoll || session_->is_stopped()) return false;
  }
}

Progress Client::progress() const { return session_->view().progress; }

Incarnation Client::incarnation() const { return session_->incarnation(); }

NodeStatus Client::node_status() { return session_->call({{"verb", "node"}}).get<NodeStatus>(); }

Status Client::status() { return ask_status(*session_, "status"); }

Status Client::summary() { return ask_status(*session_, "summary"); }

// The stragglers are read first. If there are none by then, the log names whoever still lags.
std::vector<std::string> Client::hosts_behind() {
  const std::vector<std::string> late = stragglers();
  auto names = session_->call({{"verb", "behind"}}).get<std::vector<std::string>>();
  for (const std::string& name : late) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

std::vector<std::string> Client::stragglers() const { return session_->view().left_out; }

void Client::join() {
  session_->call({{"verb", "join"}});
  if (!wait_until_joined(session_->options().timeout)) {
    throw Error("the host has not joined yet, and keeps trying: " + node_status().detail);
  }
}

void Client::leave(LeaveUntil until) {
  const auto deadline = Clock::now() + session_->options().timeout;
  // The agent says false while the host's handlers have yet to return.
  while (session_->call({{"verb", "leave"}, {"until", until}}) == false && Clock::now() < deadline)
    host::sleep_for(kPoll);
  const auto left = [](const Session::View& view) { return view.membership == Membership::State::left; };
  if (!session_->wait(std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()), left)) {
    throw Error("the host has not left yet, and keeps trying: " + node_status().detail);
  }
}

Incarnation Client::fence(std::string_view host, std::optional<Incarnation> incarnation) {
  if (!incarnation) return fence_silent(host).back();
  const auto deadline = Clock::now() + session_->options().timeout;
  if (!lists(incarnations_of(status_of_root(*this, deadline), host), *incarnation))
    throw Error(fmt::format("{} has no such incarnation; `gracetree status` lists the silent ones", host));
  commit_fences(*this, *session_, {*incarnation}, deadline);
  return *incarnation;
}

std::vector<Incarnation> Client::fence_silent(std::string_view host) {
  const auto deadline = Clock::now() + session_->options().timeout;
  std::vector<Incarnation> silent = await_silent(*this, host, deadline);
  commit_fences(*this, *session_, silent, deadline);
  return silent;
}

std::vector<HostStatus> Client::fence_site(std::string_view site) {
  if (site.empty()) throw Error("name the site to fence");
  const auto deadline = Clock::now() + session_->options().timeout;
  std::vector<HostStatus> hosts;
  for (const auto patience = Clock::now() + kSilenceWait;; host::sleep_for(kPoll)) {
    hosts = status_of_root(*this, deadline).hosts;
    std::erase_if(hosts, [&](const HostStatus& host) { return host.site != site; });
    if (std::ranges::all_of(hosts, &HostStatus::silent) || Clock::now() >= patience) break;
  }
  std::vector<Incarnation> silent;
  for (const HostStatus& host : hosts) {
    if (host.silent) silent.push_back(host.incarnation);
  }
  commit_fences(*this, *session_, std::move(silent), deadline + kSilenceWait);
  return hosts;
}

std::vector<HandlerBacklog> Client::pending_handlers() {
  catch_up(*this, *session_, Clock::now() + session_->options().timeout);
  return session_->call({{"verb", "handlers"}}).get<std::vector<HandlerBacklog>>();
}

std::uint64_t Client::drop_handlers(HandlerKind kind, std::optional<Position> ticket) {
  const auto deadline = Clock::now() + session_->options().timeout;
  catch_up(*this, *session_, deadline);
  // A writer can hear that its record is in force before the log says so. The next batch does say so.
  if (node_status().joined()) submit({});
  const nlohmann::json request{{"verb", "drop-handlers"},
                               {"kind", kind},
                               {"first", ticket.value_or(Position{})},
                               {"last", ticket.value_or(node_status().progress.in_force)}};
  const auto count = session_->call(request).get<std::uint64_t>();
  for (auto left = count; left > 0; left = session_->call(request).get<std::uint64_t>()) {
    if (Clock::now() > deadline) throw Error("the root has not committed that yet; try again");
    host::sleep_for(kPoll);
  }
  // An owner may start them until it has the drop too. That also holds for a drop that an earlier call made.
  const auto promise = std::make_shared<std::promise<Receipt>>();
  auto passed = promise->get_future();
  synchronize(Urgency::kNormal, [promise](Receipt receipt) { promise->set_value(receipt); });
  if (passed.wait_until(deadline) != std::future_status::ready || !passed.get()) {
    throw Error(
        "the drop is logged, but is not known to be in force, so a host that is behind may still start them; "
        "try again");
  }
  return count;
}

std::vector<MemberIndex> running_members(const Config& config) {
  const host::CancellationHeld held;
  asio::io_context io = make_io_context();
  std::vector<MemberIndex> running;
  std::exception_ptr stranger;
  const auto count = config.members.size();
  const auto first_host = config.coordinator_count();
  for (std::size_t i = 0; i < count; ++i) {
    const auto member = static_cast<MemberIndex>((first_host + i) % count);
    if (!connect_to_agent(io, config.directory_of(member))) continue;
    try {
      FolderIdentity::read_own(config, member);
      running.push_back(member);
    } catch (const Error&) {
      stranger = std::current_exception();
    }
  }
  if (running.empty() && stranger) std::rethrow_exception(stranger);
  return running;
}

}  // namespace gracetree::cluster
