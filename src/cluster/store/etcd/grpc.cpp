#include "cluster/store/etcd/grpc.hpp"

#include <fmt/format.h>

namespace gracetree::cluster::etcd {
namespace {

bool is_shortage(const std::runtime_error& error) {
  const auto* failed = dynamic_cast<const std::system_error*>(&error);
  if (failed == nullptr || failed->code().category() != asio::system_category()) return false;
  const int code = failed->code().value();
  return code == EMFILE || code == ENFILE || code == ENOMEM || code == ENOBUFS || code == EADDRNOTAVAIL;
}

}  // namespace

/// One connection. It is of no further use once a call on it has thrown anything but Refused.
class GrpcChannel::Link {
 public:
  Link(const Member& target, const TlsContext* tls, Deadline deadline, const ShouldCancel& should_cancel)
      : stream_(target, target.etcd_client_port, tls, deadline, should_cancel) {}

  void call(std::string_view method, std::string_view request, Deadline deadline, const Receive& receive) {
    session_.begin(call_, method, request);
    for (;;) {
      for (std::string_view bytes; !(bytes = session_.output()).empty();) stream_.queue(bytes, deadline);
      stream_.write({}, deadline);
      if (call_.has_ended()) break;
      stream_.read(input_, deadline);
      session_.input(input_);
      input_.clear();
      call_.deliver(receive);
    }
    call_.require_success(method);
  }

 private:
  Stream stream_;
  std::string input_;
  GrpcSession::Call call_;
  GrpcSession session_{stream_.secure()};
};

GrpcChannel::GrpcChannel(Member target, std::optional<Credentials> credentials, ShouldCancel should_cancel,
                         Allowance allowance)
    : target_(std::move(target)),
      credentials_(std::move(credentials)),
      should_cancel_(std::move(should_cancel)),
      allowance_(std::move(allowance)) {}

GrpcChannel::~GrpcChannel() = default;

void GrpcChannel::disconnect() { link_.reset(); }

std::string GrpcChannel::call(std::string_view method, std::string_view request,
                              std::chrono::milliseconds timeout) {
  std::string response;
  stream(method, request, timeout, [&](std::string_view message) { response = message; });
  return response;
}

void GrpcChannel::stream(std::string_view method, std::string_view request, std::chrono::milliseconds timeout,
                         const Receive& receive) {
  if (allowance_) timeout += allowance_();
  // A distant member could not be connected to and called in one timeout, and a failure ends the connection.
  const auto deadline = [&] { return std::chrono::steady_clock::now() + timeout; };
  try {
    if (credentials_ && !tls_) tls_.emplace(*credentials_, "h2");
    if (!link_)
      link_ = std::make_unique<Link>(target_, tls_ ? &tls_->current() : nullptr, deadline(), should_cancel_);
    link_->call(method, request, deadline(), receive);
  } catch (const Refused&) {
    throw;
  } catch (const std::runtime_error& error) {
    link_.reset();
    const auto problem = fmt::format("etcd {}: {}", method, error.what());
    if (is_shortage(error) || (credentials_ && !tls_)) throw LocalFailure(problem);
    throw Unavailable(problem);
  }
}

}  // namespace gracetree::cluster::etcd
