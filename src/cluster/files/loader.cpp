// The caller's side of a load. The agent stages nothing before it has had kEnd, so until that is sent a load
// can be called refused. After it, only the agent can tell.
#include <fcntl.h>
#include <fmt/format.h>

#include "cluster/files/block_stream.hpp"
#include "cluster/files/loader_link.hpp"
#include "gracetree/cluster_client.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/os/files.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kConnectPause = 20ms;
/// The agent decides when a load has timed out. The loader only notices an agent that says nothing.
constexpr std::chrono::milliseconds kShortestSilence = 10 * kLoaderHeartbeat;

class Attempt {
 public:
  Attempt(const Config& config, MemberIndex member, const LoadOptions& options)
      : folder_(config.directory_of(member)),
        options_(options),
        timeout_(std::min(options.timeout, Client::kForever)),
        silence_(std::max(timeout_, kShortestSilence)),
        opening_(pack(kLoaderWireVersion, config.id, config.ids().at(member), random_id(), timeout_.count(),
                      options.part)
                     .append(options.header)) {}

  LoadReceipt run(LoaderFrame kind, const std::function<void(std::ostream&)>& write) {
    if (options_.header.size() > kMaxLoadHeaderBytes)
      return {.outcome = LoadOutcome::kRefused,
              .reason = "a load's header holds at most 4096 bytes",
              .refusal = Outcome::kTooLarge};
    try {
      open(kind);
      if (kind == LoaderFrame::kLoad) send_contents(write);
    } catch (const LinkLost& lost) {
      return last_word().value_or(LoadReceipt{
          .outcome = LoadOutcome::kRefused, .reason = lost.what(), .refusal = Outcome::kNoQuorum});
    }
    try {
      return await_receipt();
    } catch (const LinkLost& lost) {
      return {.outcome = LoadOutcome::kUnknown, .reason = lost.what()};
    }
  }

 private:
  void open(LoaderFrame kind) {
    host::plug_closed_streams();
    for (link_.reset(); !link_;) {
      try {
        link_ = LoaderLink::connect(folder_);
      } catch (const LinkLost&) {
        if (Clock::now() - heard_at_ >= timeout_) throw;
        host::sleep_for(kConnectPause);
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
  std::optional<LoadReceipt> last_word() {
    try {
      while (const auto frame = link_ ? link_->receive(0ms) : std::nullopt) {
        if (static_cast<LoaderFrame>(frame->type) != LoaderFrame::kReceipt) continue;
        LoadReceipt receipt = decode_receipt(frame->body);
        receipt.outcome = LoadOutcome::kRefused;
        return receipt;
      }
    } catch (const LinkLost&) {
      // No receipt came.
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
      if (static_cast<LoaderFrame>(frame->type) == LoaderFrame::kConfirm) {
        confirm(body);
      } else {
        show({take<LoadStep>(body), take<std::uint64_t>(body), take<std::uint64_t>(body)});
      }
    }
  }

  void confirm(std::string_view position) {
    if (options_.confirm) options_.confirm();
    try {
      link_->send(LoaderFrame::kConfirm, position, silence_);
    } catch (const LinkLost&) {
      // The receipt may be waiting to be read.
    }
  }

  /// Leaves two thirds of the time for confirming, however slow the caller's function is.
  void show(const LoadProgress& progress) {
    if (!options_.progress || heard_at_ < show_from_) return;
    options_.progress(progress);
    const auto returned = Clock::now();
    show_from_ = returned + 2 * (returned - heard_at_);
  }

  void resume() {
    for (;;) {
      host::sleep_for(kConnectPause);
      if (Clock::now() - heard_at_ >= silence_) throw LinkLost("the agent stopped, and has not come back");
      try {
        return open(LoaderFrame::kResume);
      } catch (const LinkLost&) {
        // The agent that was going down may have taken the connection.
      }
    }
  }

  const host::CancellationHeld held_;
  const fs::path folder_;
  const LoadOptions& options_;
  const std::chrono::milliseconds timeout_;
  const std::chrono::milliseconds silence_;
  const std::string opening_;
  std::unique_ptr<LoaderLink> link_;
  Clock::time_point heard_at_ = Clock::now();
  Clock::time_point show_from_;
};

}  // namespace

Loader::Loader(const Config& config, MemberIndex member) : config_(config), member_(member) {}

LoadReceipt Loader::load(const std::function<void(std::ostream&)>& write, const LoadOptions& options) const {
  return Attempt(config_, member_, options).run(LoaderFrame::kLoad, write);
}

LoadReceipt Loader::load(const std::filesystem::path& file, const LoadOptions& options) const {
  const host::CancellationHeld held;
  const File source(file, O_RDONLY);
  const auto copy = [&](std::ostream& out) {
    for (std::string block; !(block = source.read(kBlockBytes)).empty();) out << block;
  };
  return load(copy, options);
}

// The agent takes the last load from its own replica, so an empty record first brings that up to date.
// Without one the rollback is still tried, since it may be what mends a replica, but a refusal then proves
// nothing.
LoadReceipt Loader::roll_back(const LoadOptions& options) const {
  const Receipt caught_up =
      Client(config_, member_, {.timeout = options.timeout, .wait_for_room = true}).submit({});
  LoadReceipt receipt = Attempt(config_, member_, options).run(LoaderFrame::kRollBack, {});
  const bool is_about_last_load =
      receipt.verdict.cause == Verdict::kOvertaken || receipt.reason == kNoLoadToRollBack;
  if (caught_up || receipt.outcome != LoadOutcome::kRefused || !is_about_last_load) return receipt;
  const Outcome cause = caught_up.outcome == Outcome::kUnknown ? Outcome::kNoQuorum : caught_up.outcome;
  return {.outcome = LoadOutcome::kRefused,
          .reason = fmt::format("this host cannot learn which load was the last: {}", describe(cause)),
          .refusal = cause};
}

}  // namespace gracetree::cluster
