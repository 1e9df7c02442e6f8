#include <fmt/format.h>

#include <future>

#include "cluster/client/session.hpp"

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
  for (;; std::this_thread::sleep_for(kPoll)) {
    if (auto status = client.status(); status.root) return status;
    if (Clock::now() > deadline) throw Error(std::string(describe(Outcome::kNoQuorum)));
  }
}

Incarnation choose_incarnation(Client& client, std::string_view host, std::optional<Incarnation> named,
                               Clock::time_point deadline) {
  for (const auto patience = Clock::now() + kSilenceWait;; std::this_thread::sleep_for(kPoll)) {
    std::vector<std::uint64_t> all;
    std::vector<std::uint64_t> silent;
    for (const auto& member : status_of_root(client, deadline).hosts) {
      if (member.name != host) continue;
      if (member.incarnation == named) return member.incarnation;
      all.push_back(static_cast<std::uint64_t>(member.incarnation));
      if (member.silent) silent.push_back(all.back());
    }
    if (all.empty()) throw Error(fmt::format("{:?} is not a member, so it holds nothing up", host));
    if (!named && silent.size() == 1) return Incarnation{silent.front()};
    if (!named && silent.empty() && Clock::now() < patience) continue;
    throw Error(fmt::format("{} {}; name the incarnation to fence: {:016x}", host,
                            named            ? "has no such incarnation"
                            : silent.empty() ? "is answering"
                                             : "has several silent incarnations",
                            fmt::join(all, ", ")));
  }
}

}  // namespace

std::string_view describe(Outcome outcome) {
  switch (outcome) {
    case Outcome::kOk:
      return "accepted";
    case Outcome::kRetiredLimit:
      return "refused: too many retired bytes wait to be freed; `gracetree status` shows who holds them";
    case Outcome::kStoreFull:
      return "refused: the log is full, because a host is silent or the coordinators cannot write "
             "checkpoints";
    case Outcome::kNoQuorum:
      return "refused: no root can be reached; the agent is down or cut off, or the coordinators lack a "
             "quorum, disk space or part of the log. `gracetree status` says which";
    case Outcome::kBusy:
      return "refused: too many requests are waiting";
    case Outcome::kTooLarge:
      return "refused: a record holds at most 256 KiB";
    case Outcome::kNotMember:
      return "refused: this member is a coordinator, or a host that has left or been fenced";
    case Outcome::kRejected:
      return "rejected: the record is in the log, but failed its conditions and had no effect";
    case Outcome::kUnknown:
      break;
  }
  return "no answer came in time; the change may still take effect, once";
}

Session& session_of(Client& client) { return *client.session_; }

Client::Client(const Config& config, MemberIndex member, ClientOptions options)
    : session_(std::make_unique<Session>(config, member, options)) {}

Client::~Client() = default;

void Client::submit(const Submission& submission, Done accepted) {
  if (submission.update.size() + submission.payload.size() > kMaxRecordBytes) {
    return accepted({Outcome::kTooLarge});
  }
  std::string body;
  body.reserve(3 * sizeof(std::uint32_t) + submission.update.size() + submission.payload.size());
  put(body, submission.retired_bytes, submission.handler,
      static_cast<std::uint32_t>(submission.update.size()));
  body.append(submission.update).append(submission.payload);
  session_->request(Local::kSubmit, std::move(body), Urgency::kNormal, std::move(accepted));
}

Receipt Client::submit(const Submission& submission) {
  return wait_for_receipt([&](Done done) { submit(submission, std::move(done)); });
}

bool Client::wait_in_force(Position position, std::chrono::milliseconds timeout) {
  session_->wait(timeout, [this, position](Standing standing, const Progress& now) {
    return now.in_force >= position || session_->has_left(standing);
  });
  return progress().in_force >= position;
}

void Client::when_in_force(Position position, Done done) {
  session_->when_in_force(position, std::move(done));
}

void Client::synchronize(Urgency urgency, Done done) {
  session_->request(Local::kSynchronize, pack(urgency), urgency,
                    [session = session_.get(), done = std::move(done)](Receipt receipt) {
                      if (!receipt) return done(receipt);
                      session->when_in_force(receipt.position, done);
                    });
}

Receipt Client::synchronize(Urgency urgency) {
  return wait_for_receipt([&](Done done) { synchronize(urgency, std::move(done)); });
}

bool Client::wait_until_joined(std::chrono::milliseconds timeout) {
  return session_->wait(timeout,
                        [](Standing standing, const Progress&) { return standing == Standing::kMember; });
}

Progress Client::progress() const { return session_->progress(); }

NodeStatus Client::node_status() { return session_->call({{"verb", "node"}}).get<NodeStatus>(); }

Status Client::status() {
  Status status;
  if (const auto answer = session_->call({{"verb", "status"}}); !answer.is_null()) {
    answer.get_to(status);
    status.root = status.local;
  }
  status.local = node_status();
  return status;
}

ProcessorCounts Client::count_processors(const std::vector<MemberIndex>& hosts) {
  return session_->call({{"verb", "count"}, {"hosts", hosts}}).get<ProcessorCounts>();
}

void Client::join() {
  session_->call({{"verb", "join"}});
  if (!wait_until_joined(session_->options().timeout)) {
    throw Error("the host has not joined yet, and keeps trying: " + node_status().detail);
  }
}

void Client::leave() {
  session_->call({{"verb", "leave"}});
  const auto outside = [](Standing standing, const Progress&) { return standing == Standing::kOutside; };
  if (!session_->wait(session_->options().timeout, outside)) {
    throw Error("the host has not left yet, and keeps trying: " + node_status().detail);
  }
}

Incarnation Client::fence(std::string_view host, std::optional<Incarnation> incarnation) {
  const auto deadline = Clock::now() + session_->options().timeout;
  const auto chosen = choose_incarnation(*this, host, incarnation, deadline);
  while (Clock::now() < deadline) {
    session_->call({{"verb", "fence"}, {"incarnation", chosen}});
    std::this_thread::sleep_for(kPoll);
    const auto hosts = status_of_root(*this, deadline).hosts;
    if (std::none_of(hosts.begin(), hosts.end(),
                     [&](const HostStatus& each) { return each.incarnation == chosen; })) {
      return chosen;
    }
  }
  throw Error("the root has not committed the fence; try again");
}

std::vector<MemberIndex> running_members(const Config& config) {
  asio::io_context io;
  std::vector<MemberIndex> running;
  const auto count = config.members.size();
  const auto first_host = config.coordinator_count();
  for (std::size_t i = 0; i < count; ++i) {
    const auto member = static_cast<MemberIndex>((first_host + i) % count);
    try {
      connect_to_agent(io, config.directory_of(member));
      running.push_back(member);
    } catch (const Error&) {
      // It is stopped, or on another machine.
    }
  }
  return running;
}

}  // namespace gracetree::cluster
