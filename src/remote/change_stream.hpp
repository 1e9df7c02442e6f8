// Sends a client's changes in batches, and gives each its receipt.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "remote/link.hpp"

namespace gracetree::remote {

// When a stream breaks, the changes that were sent on it are unknown, and the others go to the next server.
// So do the last changes of a stream, if they were refused because the table has left the server's host.
class ChangeStream {
 public:
  using Done = classifier::RuleClient::Done;

  explicit ChangeStream(Link& link) : link_(link) {}
  // Waits for every receipt.
  ~ChangeStream() = default;

  void submit(std::span<const classifier::RuleEdit> edits, Done done,
              const classifier::ChangeOptions& options);

 private:
  struct Batch {
    v1::Changes message;
    std::vector<Done> dones;
    std::size_t bytes = 0;
  };
  struct Sent {
    Done done;
    std::shared_ptr<const v1::Changes> batch;
    int index = 0;
  };
  using Stream = grpc::ClientReaderWriter<v1::Changes, v1::Receipts>;

  void run(const std::stop_token& stop);
  void send_on(const Link::Route& route, const std::stop_token& stop);
  void receive_from(Stream& stream);
  void send_again();
  void refuse_misdirected();
  void refuse_unsent(const classifier::ChangeReceipt& refusal);

  Link& link_;
  // Refused as not held, with no later change answered otherwise. For the receiver, and after it the sender.
  std::vector<std::pair<Sent, classifier::ChangeReceipt>> misdirected_;
  std::mutex mutex_;  // Guards the next three.
  std::deque<Batch> unsent_;
  std::deque<Sent> unanswered_;
  bool stream_is_over_ = false;
  std::condition_variable_any changed_;
  std::jthread sender_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace gracetree::remote
