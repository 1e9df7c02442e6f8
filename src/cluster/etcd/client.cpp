#include "cluster/etcd/client.hpp"

#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include "cluster/io/address.hpp"

namespace gracetree::cluster::etcd {
namespace {

std::size_t append_to_string(char* bytes, std::size_t size, std::size_t count, void* string) {
  static_cast<std::string*>(string)->append(bytes, size * count);
  return size * count;
}

}  // namespace

std::string url(const Config& config, const std::string& address, std::uint16_t port) {
  return fmt::format("{}://{}:{}", config.tls_directory.empty() ? "http" : "https",
                     is_ipv6(address) ? "[" + address + "]" : address, port);
}

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  return text;
}

std::string bytes_of(const nlohmann::json& object, const char* key) {
  if (!object.contains(key)) return {};
  const auto& text = object[key].get_ref<const std::string&>();
  std::string bytes(text.size() / 4 * 3, '\0');
  if (text.size() % 4 != 0 ||
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size())) < 0) {
    throw Unavailable("etcd sent bad base64");
  }
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : static_cast<std::size_t>(text.ends_with('='))));
  return bytes;
}

std::uint64_t number_of(const nlohmann::json& object, const char* key) {
  return std::stoull(object.value(key, "0"));
}

Client::Client(const Config& config, MemberIndex self, MemberIndex target)
    : base_(url(config, config.members.at(target).address, config.members[target].etcd_client_port) + "/v3/"),
      headers_(curl_slist_append(nullptr, "Expect:"), curl_slist_free_all),
      curl_(curl_easy_init(), curl_easy_cleanup) {
  CURL* curl = curl_.get();
  if (curl == nullptr) throw Error("cannot set up libcurl");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_to_string);
  if (config.tls_directory.empty()) return;
  const auto credentials = config.credentials_of(self);
  curl_easy_setopt(curl, CURLOPT_CAINFO, credentials.authority.c_str());
  curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(curl, CURLOPT_SSLCERT, credentials.certificate.c_str());
  curl_easy_setopt(curl, CURLOPT_SSLKEY, credentials.key.c_str());
}

nlohmann::json Client::call(std::string_view method, const nlohmann::json& request,
                            std::chrono::milliseconds timeout) {
  CURL* curl = curl_.get();
  const auto address = base_ + std::string(method);
  const auto body = request.dump();
  std::string response;
  curl_easy_setopt(curl, CURLOPT_URL, address.c_str());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.data());
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.count()));
  if (const auto failure = curl_easy_perform(curl); failure != CURLE_OK) {
    throw Unavailable(fmt::format("etcd {}: {}", method, curl_easy_strerror(failure)));
  }
  auto reply = nlohmann::json::parse(response, nullptr, false);
  if (!reply.is_object() || !reply.contains("header")) {
    throw Unavailable(fmt::format("etcd {}: {}", method, reply.is_object() ? reply.value("error", response) : response));
  }
  return reply;
}

}  // namespace gracetree::cluster::etcd
