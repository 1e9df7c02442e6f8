// The client's side of gRPC over one HTTP/2 connection. It turns calls into bytes and back, and does no I/O.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "gracetree/cluster_config.hpp"

struct nghttp2_session;

namespace gracetree::cluster::etcd {

/// The call failed. If it was a write, it may still take effect.
class Unavailable : public Error {
 public:
  using Error::Error;
};

/// etcd said that a precondition does not hold, so the call had no effect.
class Refused : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

/// Every function may throw Error, after which the session is of no further use.
class GrpcSession {
 public:
  using Receive = std::function<void(std::string_view message)>;

  class Call {
   public:
    [[nodiscard]] bool is_sent() const { return ended_ || (prefix_.empty() && request_.empty()); }
    [[nodiscard]] bool has_ended() const { return ended_; }
    /// Whether the server said how it ended. Otherwise the connection is at fault.
    [[nodiscard]] bool has_status() const { return !status_.empty(); }
    /// Passes on each whole message of the response that has come since the last time.
    void deliver(const Receive& receive);
    /// Once it has ended: throws Refused or Error unless it succeeded.
    void require_success(std::string_view method) const;

   private:
    friend GrpcSession;

    std::string prefix_;        // Yet to be sent.
    std::string_view request_;  // Likewise.
    std::string response_;
    std::string status_;
    std::string message_ = "the call was cut short";
    bool ended_ = false;
  };

  explicit GrpcSession(bool secure);
  GrpcSession(const GrpcSession&) = delete;
  GrpcSession& operator=(const GrpcSession&) = delete;

  /// `method` is like "KV/Range". `call` and `request` must stay in place until the call has ended, or the
  /// session is no longer used.
  void begin(Call& call, std::string_view method, std::string_view request);
  /// Asks the server to say when it has read all that output() has given so far.
  void ask_for_receipt();
  [[nodiscard]] bool awaits_receipt() const { return receipts_due_ > 0; }

  /// The next bytes to send, which last until the next call of this. Empty if there are none.
  std::string_view output();
  void input(std::string_view bytes);

 private:
  struct Callbacks;

  bool secure_;
  int receipts_due_ = 1;  // The first is for the settings that open the connection.
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace gracetree::cluster::etcd
