// The caller's side of a load. The agent stages nothing before it has had kEnd, so until that is sent a load
// can be called refused. After it, only the agent can tell.
#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "cluster/files/block_stream.hpp"
#include "cluster/files/loader_link.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kConnectPause = 20ms;
/// The agent decides when a load has timed out. The loader only notices an agent that says nothing.
constexpr std::chrono::milliseconds kShortestSilence = 10 * kLoaderHeartbeat;

class Attempt {
 public:
  Attempt(const fs::path& folder, std::uint64_t cluster, MemberIndex member, const LoadOptions& options)
      : folder_(folder),
        options_(options),
        silence_(std::max(options.timeout, kShortestSilence)),
        opening_(pack(kLoaderWireVersion, cluster, member, random_id(), options.timeout.count())
                     .append(options.header)) {}

  LoadReceipt run(LoaderFrame kind, const std::function<void(std::ostream&)>& write) {
    if (options_.header.size() > kMaxLoadHeaderBytes)
      return {.outcome = LoadOutcome::kRefused, .reason = "a load's header holds at most 4096 bytes"};
    try {
      open(kind);
      if (kind == LoaderFrame::kLoad) send_contents(write);
    } catch (const LinkLost& lost) {
      return {.outcome = LoadOutcome::kRefused, .reason = last_word().value_or(lost.what())};
    }
    try {
      return await_receipt();
    } catch (const LinkLost& lost) {
      return {.outcome = LoadOutcome::kUnknown, .reason = lost.what()};
    }
  }

 private:
  void open(LoaderFrame kind) {
    for (link_.reset(); !link_;) {
      try {
        link_ = LoaderLink::connect(folder_);
      } catch (const LinkLost&) {
        if (Clock::now() - heard_at_ >= options_.timeout) throw;
        std::this_thread::sleep_for(kConnectPause);
      }
    }
    link_->send(kind, opening_, silence_);
  }

  void send_contents(const std::function<void(std::ostream&)>& write) {
    LoadProgress progress;
    BlockOutput contents([&](std::string_view block) {
      link_->send(LoaderFrame::kContents, block, silence_);
      progress.done += block.size();
      if (Clock::now() - heard_at_ < kLoaderHeartbeat) return;
      heard_at_ = Clock::now();
      if (options_.progress) options_.progress(progress);
    });
    write(contents);
    contents.finish();
    link_->send(LoaderFrame::kEnd, {}, silence_);
    heard_at_ = Clock::now();
  }

  /// Why the agent closed the connection, if it said.
  std::optional<std::string> last_word() {
    try {
      while (const auto frame = link_ ? link_->receive(0ms) : std::nullopt) {
        if (static_cast<LoaderFrame>(frame->type) == LoaderFrame::kReceipt)
          return decode_receipt(frame->body).reason;
      }
    } catch (const LinkLost&) {
      // It did not.
    }
    return std::nullopt;
  }

  LoadReceipt await_receipt() {
    for (;;) {
      std::optional<Frame> frame;
      try {
        frame = link_->receive(silence_);
      } catch (const LinkLost&) {
        resume();
        continue;
      }
      if (!frame) throw LinkLost("the agent does not answer");
      heard_at_ = Clock::now();
      std::string_view body = frame->body;
      if (static_cast<LoaderFrame>(frame->type) == LoaderFrame::kReceipt) return decode_receipt(body);
      const LoadProgress progress{take<LoadStep>(body), take<std::uint64_t>(body), take<std::uint64_t>(body)};
      if (options_.progress) options_.progress(progress);
    }
  }

  void resume() {
    for (;;) {
      std::this_thread::sleep_for(kConnectPause);
      if (Clock::now() - heard_at_ >= silence_) throw LinkLost("the agent stopped, and has not come back");
      try {
        return open(LoaderFrame::kResume);
      } catch (const LinkLost&) {
        // The agent that was going down may have taken the connection.
      }
    }
  }

  const fs::path& folder_;
  const LoadOptions& options_;
  const std::chrono::milliseconds silence_;
  const std::string opening_;
  std::unique_ptr<LoaderLink> link_;
  Clock::time_point heard_at_ = Clock::now();
};

}  // namespace

Loader::Loader(const Config& config, MemberIndex member)
    : folder_(config.directory_of(member)), cluster_(config.id), member_(member) {}

LoadReceipt Loader::load(const std::function<void(std::ostream&)>& write, const LoadOptions& options) const {
  return Attempt(folder_, cluster_, member_, options).run(LoaderFrame::kLoad, write);
}

LoadReceipt Loader::load(const std::filesystem::path& file, const LoadOptions& options) const {
  const File source(file, O_RDONLY);
  const auto copy = [&](std::ostream& out) {
    for (std::string block; !(block = source.read(kBlockBytes)).empty();) out << block;
  };
  return load(copy, options);
}

LoadReceipt Loader::roll_back(const LoadOptions& options) const {
  return Attempt(folder_, cluster_, member_, options).run(LoaderFrame::kRollBack, {});
}

}  // namespace gracetree::cluster
