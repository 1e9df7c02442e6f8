#include "cluster/etcd/tender.hpp"
#include "cluster/io/requests.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using etcd::to_base64;
using nlohmann::json;

constexpr auto kTimeout = 3s;
constexpr auto kAskTimeout = 400ms;

json range(const protocol::KeyRange& keys) {
  return {{"key", to_base64(keys.begin)}, {"range_end", to_base64(keys.end)}};
}

json transaction(const protocol::StoreRequest& request) {
  const auto head = to_base64(protocol::kHeadKey);
  auto reads = json::array();
  reads.push_back({{"request_range", {{"key", head}}}});
  if (request.read) reads.push_back({{"request_range", range(*request.read)}});
  if (!request.if_head) return {{"success", reads}};

  json compare{{"key", head}, {"result", "EQUAL"}};
  if (request.if_head->empty()) {
    compare.update({{"target", "VERSION"}, {"version", "0"}});
  } else {
    compare.update({{"target", "VALUE"}, {"value", to_base64(*request.if_head)}});
  }
  auto success = json::array();
  for (const auto& [key, value] : request.puts) {
    success.push_back({{"request_put", {{"key", to_base64(key)}, {"value", to_base64(*value)}}}});
  }
  if (request.erase) success.push_back({{"request_delete_range", range(*request.erase)}});
  success.insert(success.end(), reads.begin(), reads.end());
  return {{"compare", json::array({compare})}, {"success", std::move(success)}, {"failure", reads}};
}

protocol::StoreReply reply_from(const json& response) {
  protocol::StoreReply reply;
  bool head = true;
  for (const auto& step : response.at("responses")) {
    if (!step.contains("response_range")) continue;
    for (const auto& pair : step["response_range"].value("kvs", json::array())) {
      auto value = etcd::bytes_of(pair, "value");
      if (head) {
        reply.head = std::move(value);
      } else {
        reply.values.push_back(std::make_shared<const std::string>(std::move(value)));
      }
    }
    head = false;
  }
  return reply;
}

class EtcdStore : public Store {
 public:
  EtcdStore(const Config& config, MemberIndex self, Requests& requests, spdlog::logger& log)
      : config_(config),
        self_(self),
        tender_(config, self, log, [&requests](MemberIndex peer) -> std::optional<etcd::TenderState> {
          const auto reply = requests.call_and_wait(peer, Service::kTenderState, {}, kAskTimeout);
          if (!reply) return std::nullopt;
          return etcd::TenderState::decode(*reply);
        }) {
    requests.serve(Service::kTenderState,
                   [this](std::string_view, const Requests::Respond& respond) { respond(tender_.state().encode()); });
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    if (const auto now = health(); !now.serving) throw Error(now.detail.empty() ? "etcd is starting" : now.detail);
    auto client = take_client();
    auto reply = reply_from(client.call("kv/txn", transaction(request), kTimeout));
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(client));
    return reply;
  }

  [[nodiscard]] StoreHealth health() const override { return tender_.health(); }

 private:
  etcd::Client take_client() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return {config_, self_, self_};
    auto client = std::move(idle_.back());
    idle_.pop_back();
    return client;
  }

  const Config& config_;
  MemberIndex self_;
  std::mutex mutex_;
  std::vector<etcd::Client> idle_;  // Guarded by mutex_.
  etcd::Tender tender_;
};

}  // namespace

std::unique_ptr<Store> open_etcd_store(const Config& config, MemberIndex self, Requests& requests,
                                       spdlog::logger& log) {
  return std::make_unique<EtcdStore>(config, self, requests, log);
}

}  // namespace gracetree::cluster
