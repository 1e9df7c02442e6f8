#include "cluster/agent/checkpoints/log_check.hpp"

#include "cluster/agent/context.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kPoll = 20ms;

struct Question {
  std::function<Requests::Reply()> answer;
  Requests::Respond respond;
  asio::steady_timer timer;
  protocol::Time asked_at = now();
};

void await_confirmation(protocol::Coordinator& coordinator, const std::shared_ptr<Question>& question) {
  const auto time = now();
  const auto status = coordinator.status(time);
  // A root that the store does not confirm steps down, which ends this wait.
  if (!status.is_root) return question->respond(std::nullopt);
  if (time - status.confirmed_ago < question->asked_at) {
    question->timer.expires_after(kPoll);
    return question->timer.async_wait([&coordinator, question](asio::error_code cancelled) {
      if (!cancelled) await_confirmation(coordinator, question);
    });
  }
  question->respond(question->answer());
}

Requests::Reply verdicts_on(const protocol::Coordinator& coordinator,
                            std::span<const protocol::LogPoint> points) {
  auto verdicts = json::array();
  for (const auto& point : points) {
    const auto verdict = coordinator.has_logged(point);
    verdicts.push_back(verdict ? json(*verdict) : json());
  }
  return verdicts.dump();
}

}  // namespace

void answer_when_confirmed(Context& context, protocol::Coordinator& coordinator,
                           const Requests::Respond& respond, std::function<Requests::Reply()> answer) {
  await_confirmation(coordinator, std::make_shared<Question>(
                                      Question{std::move(answer), respond, asio::steady_timer(context.io)}));
}

void serve_log_checks(Context& context, protocol::Coordinator& coordinator) {
  context.requests.serve(Service::kHasLogged, [&context, &coordinator](std::string_view request,
                                                                       const Requests::Respond& respond) {
    std::vector<protocol::LogPoint> points;
    try {
      const auto bytes = json::parse(request).get<std::vector<char>>();
      points = protocol::decode<decltype(points)>(std::string_view(bytes.data(), bytes.size()));
    } catch (const std::exception&) {
      return respond(std::nullopt);
    }
    answer_when_confirmed(context, coordinator, respond,
                          [&coordinator, points] { return verdicts_on(coordinator, points); });
  });
}

json log_question(std::span<const protocol::LogPoint> points) {
  const auto bytes = protocol::encode(std::vector(points.begin(), points.end()));
  return std::vector<char>(bytes.begin(), bytes.end());
}

std::vector<std::optional<bool>> log_verdicts(const json& answer) {
  std::vector<std::optional<bool>> verdicts;
  if (!answer.is_array()) return verdicts;
  for (const auto& each : answer)
    verdicts.push_back(each.is_boolean() ? std::optional(each.get<bool>()) : std::nullopt);
  return verdicts;
}

}  // namespace gracetree::cluster
