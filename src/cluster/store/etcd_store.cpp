#include "cluster/store/archiver.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A request waits this long for etcd to start, so that none has to be repeated first.
constexpr auto kStartPatience = 100ms;
constexpr auto kStartPoll = 5ms;

class EtcdStore : public Store {
 public:
  EtcdStore(const Config& config, MemberIndex self, Requests& requests, spdlog::logger& log)
      : config_(config),
        self_(self),
        tender_(config, self, log,
                [&requests](MemberIndex peer,
                            std::chrono::milliseconds timeout) -> std::optional<etcd::TenderState> {
                  const auto reply = requests.call_and_wait(peer, Service::kTenderState, {}, timeout);
                  if (!reply) return std::nullopt;
                  return etcd::TenderState::decode(*reply);
                }),
        archiver_(config, self, requests, log, tender_) {
    requests.serve(Service::kTenderState, [this](std::string_view, const Requests::Respond& respond) {
      respond(tender_.state().encode());
    });
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    await_service();
    auto client = take_client();
    protocol::StoreReply reply;
    try {
      reply = client->transact(request);
    } catch (const etcd::Unavailable&) {
      const std::lock_guard lock(mutex_);
      idle_.clear();  // If etcd has restarted, each would fail once.
      throw;
    }
    if (request.read) archiver_.complete(*request.read, reply);
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(client));
    return reply;
  }

  [[nodiscard]] StoreHealth health() const override {
    auto health = tender_.health();
    const auto archive = archiver_.health();
    health.serving &= archive.filled;
    health.database_bytes += archive.bytes;
    if (health.detail.empty()) health.detail = archive.detail;
    return health;
  }

 private:
  void await_service() const {
    for (auto waited = 0ms;; waited += kStartPoll) {
      const auto now = health();
      if (now.serving) return;
      if (waited >= kStartPatience) throw Error(now.detail.empty() ? "etcd is starting" : now.detail);
      std::this_thread::sleep_for(kStartPoll);
    }
  }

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
  Archiver archiver_;
};

}  // namespace

std::unique_ptr<Store> open_etcd_store(const Config& config, MemberIndex self, Requests& requests,
                                       spdlog::logger& log) {
  return std::make_unique<EtcdStore>(config, self, requests, log);
}

}  // namespace gracetree::cluster
