#include "cluster/store/growing_store.hpp"

#include <mutex>

#include "cluster/agent/context.hpp"
#include "cluster/files/abandoned_log.hpp"
#include "cluster/files/unused_name.hpp"
#include "cluster/io/stop_flag.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/lone/lone_log.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::Head;

constexpr const char* kMark = "log-moved";
/// Has the id of the domain that was in use when a lone log was set aside.
constexpr const char* kOutgrownFile = "outgrown-replica";
constexpr std::size_t kCoordinatorsForEtcd = 3;
constexpr auto kPause = 20ms;
constexpr auto kRestAfterFailure = 500ms;
/// etcd takes 128 steps in a transaction.
constexpr std::uint64_t kMostPageBatches = 100;
constexpr std::uint64_t kPageBytes = 1 << 20;

/// Copies a lone log into etcd, a page at a time. Every write is conditional on etcd's head.
class LogCopy {
 public:
  LogCopy(Store& from, Store& to) : from_(from), to_(to), copied_(to.execute({.ordered = true}).head) {}

  /// Returns whether the copy has reached the head as it was before the call.
  bool copy_page() {
    const auto source = protocol::decode_stored<Head>(from_.execute({}).head);
    const auto before = protocol::decode_stored<Head>(copied_);
    if (before.point == source.point) return true;
    Head head = source;
    head.saved = before.saved;
    protocol::StoreRequest request;
    const std::uint64_t after = std::max(before.point.batches, source.erased);
    if (after > before.point.batches) request.erase = protocol::batches_between(0, after);
    const auto page = protocol::batches_between(after, std::min(source.point.batches, after + page_batches_));
    std::uint64_t bytes = 0;
    std::uint64_t largest = 1;
    bool follows = before.point.batches < source.point.batches;
    for (const protocol::Frame& frame : from_.execute({.read = page}).values) {
      if (bytes != 0 && bytes + frame->size() > kPageBytes) break;
      const auto batch = protocol::open_batch(frame);
      if (batch->previous.batches != after + request.puts.size()) return false;  // A trim has come between.
      if (batch->previous.batches == before.point.batches) follows = batch->previous == before.point;
      head.point = batch->point;
      request.puts.emplace_back(protocol::batch_key(batch->point.batches), frame);
      bytes += frame->size();
      largest = std::max<std::uint64_t>(largest, frame->size());
    }
    if (!follows) {
      // The lone coordinator's disk has been put back since an earlier copy.
      const Head empty{.cluster_id = source.cluster_id, .saved = before.saved};
      write({.erase = protocol::batches_between(0, before.point.batches)}, encode(empty));
      return false;
    }
    if (request.puts.empty() && after < source.point.batches) return false;
    page_batches_ =
        std::clamp<std::uint64_t>(kPageBytes / largest, 1, std::min(4 * page_batches_, kMostPageBatches));
    write(std::move(request), encode(head));
    return head.point == source.point;
  }

  /// While nothing writes to the lone log.
  void finish() {
    while (!copy_page()) {
    }
    const auto last =
        from_.execute({.read = {{protocol::kLedgerKey, std::string(protocol::kLedgerKey) + "~"}}});
    protocol::StoreRequest request;
    for (const protocol::Frame& ledger : last.values) request.puts.emplace_back(protocol::kLedgerKey, ledger);
    write(std::move(request), last.head);
  }

 private:
  static std::string encode(const Head& head) { return protocol::with_checksum(protocol::encode(head)); }

  void write(protocol::StoreRequest request, const std::string& head) {
    request.if_head = copied_;
    request.puts.emplace_back(protocol::kHeadKey, protocol::share(std::string(head)));
    copied_ = to_.execute(request).head;
    if (copied_ != head) throw Error("an earlier write to etcd has landed late");
  }

  Store& from_;
  Store& to_;
  std::string copied_;  // etcd's head.
  std::uint64_t page_batches_ = 1;
};

class GrowingStore final : public Store {
 public:
  explicit GrowingStore(Context& context)
      : context_(context), folder_(context.config.directory_of(context.self)) {
    refuse_outgrown_replica();
    if (has_moved_lone_log(folder_)) {
      start_etcd();
      leave_lone_log();
    }
    tend();
  }

  ~GrowingStore() override {
    stop_.raise();
    if (copier_.joinable()) copier_.join();
  }

  protocol::StoreReply execute(const protocol::StoreRequest& request) override {
    if (stage_ != Stage::kMoved) {
      const std::lock_guard lock(gate_);
      if (stage_ == Stage::kClosed) throw Error("etcd is taking over the log");
      if (stage_ != Stage::kMoved) return lone_ ? lone_->execute(request) : throw Error(kListIsUnknown);
    }
    return etcd_->execute(request);
  }

  [[nodiscard]] std::optional<std::string> head_at_hand() override {
    const std::unique_lock lock(gate_, std::try_to_lock);
    return lock && stage_ < Stage::kClosed && lone_ ? lone_->head_at_hand() : std::nullopt;
  }

  bool start_write(const protocol::StoreRequest& request,
                   const std::function<void(protocol::StoreReply)>& done) override {
    return has_moved() && etcd_->start_write(request, done);
  }

  std::chrono::milliseconds allowance() override { return has_moved() ? etcd_->allowance() : 0ms; }
  [[nodiscard]] protocol::StoreState state() override {
    return has_moved() ? etcd_->state() : Store::state();
  }
  void summon_leader(protocol::Summons how, const std::function<void()>& ended) override {
    has_moved() ? etcd_->summon_leader(how, ended) : ended();
  }
  [[nodiscard]] std::string find_vanished_file() const override {
    return has_moved() ? etcd_->find_vanished_file() : "";
  }

  [[nodiscard]] StoreHealth health() const override {
    if (has_moved()) return etcd_->health();
    const std::lock_guard lock(mutex_);
    StoreHealth health = lone_ ? lone_->health() : StoreHealth{.detail = kListIsUnknown};
    if (etcd_ && is_copied_) health.settled_list = etcd_->health().settled_list;
    if (etcd_) health.pid = etcd_->health().pid;
    if (health.detail.empty()) health.detail = problem_;
    return health;
  }

  void tend() override {
    if (has_moved()) return;
    const CoordinatorList list = context_.directory().stored_coordinators();
    if (list.listed.empty()) return;
    const bool is_lone = list.listed.front().id == context_.id() &&
                         std::ranges::count(list.listed, true, &ListedCoordinator::votes) == 1;
    if (is_lone && !lone_) {
      auto lone = open_lone_log(context_.config, context_.log);
      const std::scoped_lock lock(gate_, mutex_);
      lone_ = std::move(lone);
    }
    if ((is_lone && list.listed.size() < kCoordinatorsForEtcd) || now() < rested_at_) return;
    try {
      if (!is_lone) return give_way_to_etcd();
      start_etcd();
      if (!copier_.joinable()) copier_ = start_thread("gt-log-copy", [this] { run(); });
    } catch (const OutgrownReplica&) {
      throw;
    } catch (const std::runtime_error& error) {
      rested_at_ = now() + 5s;
      explain(fmt::format("cannot start etcd: {}", error.what()));
    }
  }

  bool allow_move(bool allowed) override {
    Stage expected = allowed ? Stage::kLone : Stage::kAllowed;
    stage_.compare_exchange_strong(expected, allowed ? Stage::kAllowed : Stage::kLone);
    return allowed || stage_ == Stage::kLone;
  }

  [[nodiscard]] bool has_moved() const override { return stage_ == Stage::kMoved; }

 private:
  enum class Stage : std::uint8_t {
    kLone,
    kAllowed,
    kMoving,
    kClosed,  ///< The mark may be on the disk, so the lone log takes no more.
    kMoved,
  };
  static constexpr const char* kListIsUnknown =
      "it has yet to hear from another coordinator which of them vote";

  void start_etcd() {
    if (etcd_) return;
    auto etcd = open_etcd_store(context_);
    const std::lock_guard lock(mutex_);
    etcd_ = std::move(etcd);
  }

  // The copy may be under way only on a disk that was put back to before the move, so it must stop first.
  void give_way_to_etcd() {
    stop_.raise();
    if (copier_.joinable()) copier_.join();
    const std::lock_guard lock(gate_);
    stage_ = Stage::kClosed;
    if (fs::exists(folder_ / "log") && !has_moved_lone_log(folder_)) {
      const auto aside = unused_name(folder_ / "outgrown-log");
      context_.log.warn("the cluster has more coordinators than this disk knew of; its log is kept as {}",
                        aside.string());
      replace_file(folder_ / kOutgrownFile, context_.domain_id);
      note_abandoned_log(folder_);
      rename_durably(folder_ / "log", aside);
    }
    replace_file(folder_ / kMark, {});
    refuse_outgrown_replica();
    start_etcd();
    leave_lone_log();
  }

  void refuse_outgrown_replica() const {
    if (fs::exists(folder_ / kOutgrownFile) && read_file(folder_ / kOutgrownFile) == context_.domain_id) {
      throw OutgrownReplica(
          fmt::format("domain {} may have followed a log from before the cluster grew; remove it, and start "
                      "the agent again",
                      context_.member().domain));
    }
    remove_file(folder_ / kOutgrownFile);
  }

  void leave_lone_log() {
    std::unique_lock lock(mutex_);
    stage_ = Stage::kMoved;
    lone_.reset();
    lock.unlock();
    std::error_code tried_again_at_next_start;
    fs::remove_all(folder_ / "log", tried_again_at_next_start);
  }

  void run() {
    std::optional<LogCopy> copy;
    for (auto pause = 0ms; !has_moved() && stop_.sleep(pause);) {
      try {
        pause = kPause;
        if (stage_ == Stage::kClosed) {
          replace_file(folder_ / kMark, {});
          return leave_lone_log();
        }
        if (!etcd_->health().serving || !context_.coordinators().is_lone()) continue;
        if (!copy) copy.emplace(*lone_, *etcd_);
        if (!copy->copy_page()) {
          pause = 0ms;
          continue;
        }
        is_copied_ = true;
        explain("");
        if (Stage allowed = Stage::kAllowed; stage_.compare_exchange_strong(allowed, Stage::kMoving))
          move(*copy);
      } catch (const std::runtime_error& error) {
        Stage moving = Stage::kMoving;
        stage_.compare_exchange_strong(moving, Stage::kLone);
        copy.reset();
        is_copied_ = false;
        pause = kRestAfterFailure;
        explain(fmt::format("cannot copy the log into etcd: {}", error.what()));
      }
    }
  }

  void move(LogCopy& copy) {
    std::unique_lock lock(gate_);
    copy.finish();
    stage_ = Stage::kClosed;
    replace_file(folder_ / kMark, {});
    stage_ = Stage::kMoved;
    lock.unlock();
    context_.log.info("etcd has taken over the log");
    leave_lone_log();
  }

  void explain(const std::string& problem) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(problem_, problem) != problem && !problem.empty()) context_.log.warn("{}", problem);
  }

  Context& context_;
  const fs::path folder_;
  std::atomic<Stage> stage_ = Stage::kLone;
  std::atomic<bool> is_copied_ = false;  // The copy has been level with the log.
  protocol::Time rested_at_{};
  std::mutex gate_;  // Held for each request to the lone log, and for the move.
  mutable std::mutex
      mutex_;  // Guards problem_, and the two pointers against a change while health() reads them.
  std::string problem_;
  std::unique_ptr<Store> lone_;
  std::unique_ptr<Store> etcd_;
  StopFlag stop_;
  std::thread copier_;
};

}  // namespace

bool has_moved_lone_log(const fs::path& folder) { return fs::exists(folder / kMark); }

std::unique_ptr<Store> open_growing_store(Context& context) {
  return std::make_unique<GrowingStore>(context);
}

}  // namespace gracetree::cluster
