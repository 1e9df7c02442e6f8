#include "cluster/etcd/tender.hpp"
#include "cluster/io/requests.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kAskTimeout = 400ms;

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
    requests.serve(Service::kTenderState, [this](std::string_view, const Requests::Respond& respond) {
      respond(tender_.state().encode());
    });
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    if (const auto now = health(); !now.serving)
      throw Error(now.detail.empty() ? "etcd is starting" : now.detail);
    auto client = take_client();
    auto reply = client->transact(request);
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(client));
    return reply;
  }

  [[nodiscard]] StoreHealth health() const override { return tender_.health(); }

 private:
  std::unique_ptr<etcd::Client> take_client() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return std::make_unique<etcd::Client>(config_, self_, self_);
    auto client = std::move(idle_.back());
    idle_.pop_back();
    return client;
  }

  const Config& config_;
  MemberIndex self_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<etcd::Client>> idle_;  // Guarded by mutex_.
  etcd::Tender tender_;
};

}  // namespace

std::unique_ptr<Store> open_etcd_store(const Config& config, MemberIndex self, Requests& requests,
                                       spdlog::logger& log) {
  return std::make_unique<EtcdStore>(config, self, requests, log);
}

}  // namespace gracetree::cluster
