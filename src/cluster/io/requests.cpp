#include "cluster/io/requests.hpp"

#include <asio/dispatch.hpp>
#include <asio/post.hpp>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A refusal with this body says that the answer is still to come. The caller then waits a little longer.
constexpr std::string_view kStillWorking = "working";
constexpr auto kWorkingPeriod = 500ms;
constexpr auto kWorkingPatience = 2 * kWorkingPeriod;

/// These take as long as the store does.
bool waits_for_store(Service service) {
  return service == Service::kRootStatus || service == Service::kHasLogged || service == Service::kRoster;
}

/// Repeats `say` for as long as the timer lives.
void repeat(const std::shared_ptr<asio::steady_timer>& timer, const std::function<void()>& say) {
  timer->expires_after(kWorkingPeriod);
  timer->async_wait([weak = std::weak_ptr(timer), say](asio::error_code cancelled) {
    const auto alive = weak.lock();
    if (cancelled || !alive) return;
    say();
    repeat(alive, say);
  });
}

}  // namespace

void Requests::call(MemberIndex to, Service service, std::string_view request,
                    std::chrono::milliseconds timeout, Respond done) {
  const auto id = random_id();  // A reply to an earlier process must not match.
  calls_.emplace(id, Call{to, asio::steady_timer(io_), std::move(done)});
  give_up_after(id, timeout);
  transport_.send(to, Channel::kRequest, pack(id, service), request);
}

void Requests::give_up_after(std::uint64_t id, std::chrono::milliseconds timeout) {
  auto& deadline = calls_.at(id).deadline;
  deadline.expires_after(timeout + allowance(calls_.at(id).to));
  deadline.async_wait([this, id](asio::error_code cancelled) {
    if (!cancelled) finish(id, std::nullopt);
  });
}

std::future<Requests::Reply> Requests::call_from_afar(MemberIndex to, Service service, std::string request,
                                                      std::chrono::milliseconds timeout) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  auto future = promise->get_future();
  asio::post(io_, [=, this, request = std::move(request)] {
    call(to, service, request, timeout, [promise](Reply reply) { promise->set_value(std::move(reply)); });
  });
  return future;
}

Requests::Reply Requests::call_and_wait(MemberIndex to, Service service, std::string request,
                                        std::chrono::milliseconds timeout) {
  auto future = call_from_afar(to, service, std::move(request), timeout);
  if (future.wait_for(timeout + allowance(to)) != std::future_status::ready) return std::nullopt;
  return future.get();
}

Requests::Reply Requests::call_on(Stream& stream, Service service, std::string_view request,
                                  Deadline deadline) {
  stream.send(static_cast<std::uint8_t>(Channel::kRequest), pack(random_id(), service), request, deadline);
  for (;;) {
    const Frame frame = stream.receive(deadline);
    // An agent also tells each of its peers of revocations, at any time.
    if (static_cast<Channel>(frame.type) != Channel::kReply) continue;
    std::string_view reply = frame.body;
    take<std::uint64_t>(reply);
    if (take<std::uint8_t>(reply) != 0) return Reply(reply);
    if (reply != kStillWorking) return std::nullopt;
    deadline = std::max(deadline, Deadline::clock::now() + kWorkingPatience);
  }
}

void Requests::receive(MemberIndex from, Channel channel, std::string_view message) {
  const auto id = take<std::uint64_t>(message);
  if (channel == Channel::kReply) {
    const bool answered = take<std::uint8_t>(message) != 0;
    const auto call = calls_.find(id);
    if (call == calls_.end() || call->second.to != from) return;
    if (answered || message != kStillWorking) return finish(id, answered ? Reply(message) : std::nullopt);
    return give_up_after(id, kWorkingPatience);
  }
  const auto service = take<Service>(message);
  std::shared_ptr<asio::steady_timer> working;  // Ends with the last copy of `respond`.
  if (waits_for_store(service)) {
    working = std::make_shared<asio::steady_timer>(io_);
    repeat(working, [this, from, id] {
      transport_.send(from, Channel::kReply, pack(id, std::uint8_t{0}), kStillWorking);
    });
  }
  const auto respond = [this, from, id, working](Reply reply) {
    const auto head = pack(id, static_cast<std::uint8_t>(reply.has_value()));
    asio::dispatch(io_, [this, from, head, body = std::move(reply).value_or("")] {
      transport_.send(from, Channel::kReply, head, body);
    });
  };
  const auto server = servers_.find(service);
  if (server == servers_.end()) return respond(std::nullopt);
  server->second(message, respond);
}

void Requests::unreachable(MemberIndex member) {
  std::vector<std::uint64_t> lost;
  for (const auto& [id, call] : calls_) {
    if (call.to == member) lost.push_back(id);
  }
  for (const auto id : lost) finish(id, std::nullopt);
}

void Requests::finish(std::uint64_t id, Reply reply) {
  if (auto call = calls_.extract(id)) call.mapped().done(std::move(reply));
}

}  // namespace gracetree::cluster
