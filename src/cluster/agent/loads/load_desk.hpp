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
  std::string header;
  Pin file;  ///< Only for kLoad.

  /// The loader has gone, or has its receipt.
  [[nodiscard]] bool is_over() const { return over_; }
  /// Makes is_over() true at once if the loader has gone. Its thread would notice only after a while.
  void look_at_loader();
  void set_progress(const LoadProgress& progress);
  /// Only the first receipt counts.
  void finish(LoadReceipt receipt);

 private:
  friend class LoadDesk;

  std::weak_ptr<const LoaderLink> link_;
  std::atomic<bool> over_{false};
  std::mutex mutex_;  // Guards the next two.
  std::condition_variable finished_;
  LoadProgress progress_{LoadStep::kWaiting};
  std::optional<LoadReceipt> receipt_;
};

class LoadDesk {
 public:
  using Take = std::function<void(std::shared_ptr<LoadRequest>)>;

  /// `take` is called on the event loop.
  LoadDesk(Context& context, const fs::path& folder, FileStore& store, Take take);
  ~LoadDesk() { stop_.raise(); }

 private:
  void accept();
  void start_waiting();
  void watch_line();
  void serve(const std::shared_ptr<LoaderLink>& link);
  Frame receive(LoaderLink& link);
  std::shared_ptr<LoadRequest> read_request(LoaderLink& link);
  void follow(LoaderLink& link, LoadRequest& request);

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
