// The agent's side of the loaders' socket. Each loader gets a thread, which stores its contents and then
// passes on what the event loop makes of the load. While all the threads are taken, loaders wait in line.
#pragma once

#include <asio/local/stream_protocol.hpp>
#include <deque>

#include "cluster/files/file_fetcher.hpp"
#include "cluster/files/loader_link.hpp"

namespace gracetree::cluster {

/// One loader's request, shared by its thread and the event loop.
class LoadRequest {
 public:
  LoaderFrame kind{};
  protocol::LoadId load;
  std::chrono::milliseconds timeout{};
  Part part = 0;
  std::string header;
  Pin file;  ///< Only for kLoad.

  /// The loader has gone, or has its receipt.
  [[nodiscard]] bool is_over() const { return over_; }
  /// Has the loader asked to confirm `last_record`, which is in the log, and adds what it has said so far.
  void confirm(protocol::Position last_record, protocol::Readiness& readiness);
  void set_progress(const LoadProgress& progress);
  /// Only the first receipt counts.
  void finish(LoadReceipt receipt);

 private:
  friend class LoadServer;

  std::atomic<bool> over_{false};
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable changed_;
  LoadProgress progress_{LoadStep::kWaiting};
  std::optional<LoadReceipt> receipt_;
  protocol::Position to_confirm_;
  protocol::Position confirmed_;
  std::optional<protocol::Time> asked_at_;  // While the loader owes an answer.
  std::optional<protocol::Duration> quickest_answer_;
};

class LoadServer {
 public:
  using Take = std::function<void(std::shared_ptr<LoadRequest>)>;

  /// `take` is called on the event loop.
  LoadServer(Context& context, const fs::path& folder, FileStore& store, Take take);
  ~LoadServer() { stop_.raise(); }

 private:
  void accept();
  void start_waiting();
  void watch_line();
  void serve(const std::shared_ptr<LoaderLink>& link);
  Frame receive(LoaderLink& link);
  std::shared_ptr<LoadRequest> read_request(LoaderLink& link);
  void follow(LoaderLink& link, LoadRequest& request);
  void ask(LoaderLink& link, LoadRequest& request);

  Context& context_;
  FileStore& store_;
  Take take_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer accept_pause_;
  asio::steady_timer line_timer_;
  std::deque<std::shared_ptr<LoaderLink>> waiting_;
  StopFlag stop_;
  Workers workers_{64};
};

}  // namespace gracetree::cluster
