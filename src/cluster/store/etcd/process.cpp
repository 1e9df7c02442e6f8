#include "cluster/store/etcd/process.hpp"

#include <fmt/format.h>

#include <thread>

#include "cluster/config/certificates.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/core_times.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr std::uintmax_t kMaxLogBytes = 16 << 20;
constexpr auto kVersionPatience = 30s;

// etcd refuses to start if an ETCD_ variable repeats a flag, and obeys proxy variables. It gives up
// dialling a peer after 1.4 s, so the resolver must turn to the next name server before that.
std::vector<std::string> environment() {
  return {fmt::format("GOMAXPROCS={}", std::clamp(std::thread::hardware_concurrency(), 1U, 4U)),
          "RES_OPTIONS=timeout:1"};
}

void update_file(const fs::path& file, const std::string& contents) {
  if (!fs::exists(file) || read_file(file) != contents) replace_file(file, contents);
}

}  // namespace

Process::Process(const Config& config, MemberIndex self)
    : config_(config),
      self_(self),
      log_(config.directory_of(self) / "etcd.log"),
      permit_(config.directory_of(self) / "etcd"),
      tls_(provide_credentials(config, self)) {
  try {
    find_program(config.etcd_program);
  } catch (const Error& error) {
    throw Error(std::string(error.what()) + "; install Debian's etcd-server, or set etcd_program");
  }
  check_release();
}

void Process::check_release() {
  const auto changed = fs::last_write_time(find_program(config_.etcd_program));
  if (checked_ == changed) return;
  const auto found = parse_version(output_of({config_.etcd_program, "--version"}, kVersionPatience));
  permit_.check(found);
  version_ = found;
  checked_ = changed;
}

void Process::require_startable() {
  check_release();
  const auto& member = config_.members[self_];
  asio::io_context io;
  for (const auto port : {member.etcd_client_port, member.etcd_peer_port}) {
    // The probe binds but does not listen, so a copy in a child that another thread is starting blocks
    // nobody.
    const asio::ip::tcp::endpoint endpoint(listen_address(member.address), port);
    asio::ip::tcp::acceptor probe(io, endpoint.protocol());
    probe.set_option(asio::socket_base::reuse_address(true));
    asio::error_code taken;
    probe.bind(endpoint, taken);
    if (taken)
      throw Error(fmt::format("etcd cannot listen on {} port {}: {}", member.address, port, taken.message()));
  }
}

void Process::start(const Launch& launch) {
  stop();
  const auto& context = tls_.current();
  update_file(trusted_by_etcd(config_, self_), context.authorities());
  update_file(shown_by_etcd(config_, self_), context.certificates_and_key());
  trusted_ = context.authorities();
  if (release() == Release::k3_6) permit_.grant();
  if (!version_.is_fit_for_3_6()) permit_.withdraw();
  const fs::path sockets = write_socket(config_, self_).parent_path();
  make_private_directory(sockets);
  remove_file(write_socket(config_, self_));  // A killed etcd leaves it, and the next would not listen there.
  child_.emplace(command_line(config_, self_, release(), launch), log_, Child::Lifetime::kBound,
                 environment(), sockets);
}

void Process::stop() {
  if (!child_) return;
  child_.reset();
  std::error_code ignored;  // The next start replaces the socket.
  fs::remove_all(write_socket(config_, self_).parent_path(), ignored);
}

bool Process::follow_certificates() {
  const auto& context = tls_.current();
  try {
    update_file(shown_by_etcd(config_, self_), context.certificates_and_key());
  } catch (const std::runtime_error&) {
    return false;  // A restart would fail in the same way. The next call tries again.
  }
  return context.authorities() != trusted_;
}

std::chrono::nanoseconds Process::take_wait_for_cores() {
  const auto total = core_times_of(pid()).waited;
  return std::max(total - std::exchange(waited_, total), {});
}

void Process::bound_log() const {
  std::error_code failed;
  if (fs::file_size(log_, failed) > kMaxLogBytes && !failed) fs::resize_file(log_, 0, failed);
}

}  // namespace gracetree::cluster::etcd
