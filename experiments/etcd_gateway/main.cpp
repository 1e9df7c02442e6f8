// Times a commit through etcd's JSON gateway, which lost, against the product's gRPC client.
// It uses the internals of 792eef5, and builds there.
// Usage: experiment_etcd_gateway NEW_FOLDER. See journal/etcd-client.md.
#include <curl/curl.h>
#include <openssl/evp.h>

#include <array>
#include <atomic>
#include <nlohmann/json.hpp>

#include "cluster/etcd/tender.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

std::string base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  return text;
}

class GatewayClient {
 public:
  explicit GatewayClient(const Config& config) {
    const auto credentials = config.credentials_of(0);
    const auto url = fmt::format("https://127.0.0.1:{}/v3/kv/txn", config.members[0].etcd_client_port);
    curl_easy_setopt(curl_.get(), CURLOPT_URL, url.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_PROXY, "");
    curl_easy_setopt(curl_.get(), CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(curl_.get(), CURLOPT_CAINFO, credentials.authority.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_SSLCERT, credentials.certificate.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_SSLKEY, credentials.key.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_WRITEFUNCTION, append);
  }

  void transact(const protocol::StoreRequest& request) {
    const json head{{"key", base64(protocol::kHeadKey)}};
    json absent = head;
    absent["version"] = "0";
    auto steps = json::array();
    for (const auto& [key, value] : request.puts) {
      steps.push_back({{"request_put", {{"key", base64(key)}, {"value", base64(*value)}}}});
    }
    steps.push_back({{"request_range", head}});
    const auto body = json{{"compare", json::array({absent})}, {"success", steps}}.dump();
    std::string response;
    curl_easy_setopt(curl_.get(), CURLOPT_POSTFIELDS, body.c_str());
    curl_easy_setopt(curl_.get(), CURLOPT_WRITEDATA, &response);
    if (curl_easy_perform(curl_.get()) != CURLE_OK || !json::parse(response).value("succeeded", false)) {
      throw Error("the gateway refused a commit: " + response);
    }
  }

 private:
  static std::size_t append(char* bytes, std::size_t size, std::size_t count, void* response) {
    static_cast<std::string*>(response)->append(bytes, size * count);
    return size * count;
  }

  std::shared_ptr<void> curl_{curl_easy_init(), curl_easy_cleanup};
};

template <typename Client>
void time_commits(std::string_view name, Client& client, std::size_t bytes) {
  const auto batch = std::make_shared<const std::string>(bytes, 'x');
  std::vector<double> times(400);
  for (auto& time : times) {
    const auto start = std::chrono::steady_clock::now();
    client.transact({.if_head = "", .puts = {{std::to_string(random_id()), batch}}});
    time = std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
    std::this_thread::sleep_for(2ms);
  }
  std::sort(times.begin(), times.end());
  fmt::print("{:8} {:6} bytes: p50 {:.1f} ms, p99 {:.1f} ms\n", name, bytes, times[times.size() / 2],
             times[times.size() * 99 / 100]);
}

void compare(const fs::path& folder) {
  auto config = Config::loopback(1, folder);
  config.tls_directory = folder / "tls";
  config.issue_certificates();
  config.etcd_program = folder / "etcd";
  replace_file(config.etcd_program, "#!/bin/sh\nexec etcd \"$@\" --enable-grpc-gateway=true\n", 0700);

  spdlog::logger log("etcd");
  std::atomic<bool> all_exist{false};
  std::array<std::unique_ptr<etcd::Tender>, 3> tenders;
  for (MemberIndex i = 0; i < tenders.size(); ++i) {
    tenders[i] = std::make_unique<etcd::Tender>(config, i, log, [&](MemberIndex peer, auto) {
      return all_exist ? std::optional(tenders[peer]->state()) : std::nullopt;
    });
  }
  all_exist = true;
  for (const auto& tender : tenders) {
    while (!tender->health().serving) std::this_thread::sleep_for(50ms);
  }
  all_exist = false;

  GatewayClient gateway(config);
  etcd::Client grpc(config, 0, 0);
  for (const std::size_t bytes : {8'000, 40'000, 8'000, 40'000, 8'000, 40'000}) {
    time_commits("gateway", gateway, bytes);
    time_commits("gRPC", grpc, bytes);
  }
}

}  // namespace
}  // namespace gracetree::cluster

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  gracetree::cluster::compare(argv[1]);
}
