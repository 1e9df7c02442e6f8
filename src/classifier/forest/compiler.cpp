// A forest is built from a copy of the rules, and says which index they were in and how many links that index
// had had. Lookups judge by those two whether it still serves, so publishing one needs no turn, and a stale
// one does no harm.
#include "classifier/forest/compiler.hpp"

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "classifier/index/rebuild.hpp"
#include "classifier/threads.hpp"
#include "gracetree/classifier/compiler.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

// With few tuples, a lookup of the hash tables is as quick, unless the rules fill only a few leaves.
bool gains(const Index& index, std::uint64_t rules) {
  constexpr std::uint64_t kFewRules = 8 * Leaf::kRules;
  const bool few_tuples = !index.lists_more_than(4);
  return !index.has_wide_rules() && rules != 0 && rules <= Forest::kMostRules &&
         (rules <= kFewRules || !few_tuples);
}

std::vector<PlacedRule> rules_of(const Index& index) {
  std::vector<PlacedRule> rules;
  for (std::uint32_t bucket = 0; bucket < index.bucket_count; ++bucket) {
    for (unsigned slot = 0; slot < Bucket::kSlots; ++slot) {
      const Ref held = index.buckets[bucket].slots[slot].load();
      if (is_block(held) && !index.rule(held)->key.match.is_wide())
        rules.push_back({index.rule(held)->key, Index::position_of(bucket, slot)});
    }
  }
  return rules;
}

Draft copy_of(const Table& table, const ForestDraft& forest, Structure structure, Processor& processor) {
  const std::size_t bytes = forest.bytes();
  Draft draft = TableAccess::takes_extent(table, bytes) ? processor.allocate_extent(bytes, structure)
                                                        : processor.allocate(bytes, structure);
  if (draft) forest.copy_to(draft.data());
  return draft;
}

}  // namespace

void compile_unpublished(const Table& table, const Index& index, TableRoot& root, std::uint64_t rules,
                         Processor& processor) {
  std::optional<ForestDraft> built = gains(index, rules) ? build_forest(rules_of(index)) : std::nullopt;
  if (!built) return;
  built->forest.index_id = index.id();
  (void)processor.replace(root.forest, copy_of(table, *built, root.structure, processor));
}

void drop_compiled_form(const Table& table, Processor& processor) {
  const Guard guard(processor);
  TableRoot* const root = TableAccess::header(table).root_in(table.domain().base());
  if (const Ref forest = root != nullptr ? root->forest.load() : Ref{})
    (void)processor.erase(root->forest, forest, local_retirement(table.domain()));
}

Status compile(const Table& table, Processor& processor) {
  if (table.domain().inherited()) return Status::invalid;
  TableHeader& header = TableAccess::header(table);
  std::byte* const heap = table.domain().base();
  const Change how = local_retirement(table.domain());
  std::vector<PlacedRule> rules;
  std::uint64_t index_id = 0;
  std::uint64_t links = 0;
  // Without a gate, the cap bounds old forests.
  const bool last_is_due = how.disposal.gate == 0 || header.tail().old_forest.is_due(table.domain());
  {
    const Guard guard(processor);
    // A link is counted before it is made, so the count is read while no change is under way.
    const Phase phase = header.load_phase();
    TableRoot* const root = header.root_in(heap);
    const Index index = header.index_in(heap);
    if (root == nullptr || !index) return Status::ok;
    index_id = index.id();
    links = index.header->recent.count.load();
    if (phase.mixed() || header.load_phase() != phase) return Status::conflict;
    const std::uint64_t count = table.totals().rules;
    const Ref old = root->forest.load();
    if (!gains(index, count)) return old ? processor.erase(root->forest, old, how) : Status::ok;
    const auto* forest = table.domain().get<Forest>(old);
    if (forest != nullptr && forest->index_id == index_id && forest->links == links && forest->rules == count)
      return Status::ok;
    if (old && !last_is_due) return Status::over_limit;
    rules = rules_of(index);
  }
  std::optional<ForestDraft> built = build_forest(std::move(rules));
  if (!built) return Status::ok;
  built->forest.index_id = index_id;
  built->forest.links = links;
  const Guard guard(processor);
  TableRoot& root = *header.root_in(heap);
  if (const Index index = header.index_in(heap); !index || index.id() != index_id) return Status::conflict;
  const bool retires = static_cast<bool>(root.forest.load());
  const Status status =
      processor.replace(root.forest, copy_of(table, *built, root.structure, processor), how);
  if (retires && status == Status::ok) header.tail().old_forest.note(table.domain());
  return status;
}

class Compiler::Impl {
 public:
  explicit Impl(Table table) : table_(std::move(table)), header_(TableAccess::header(table_)) {}
  ~Impl() {
    const host::CancellationHeld held;
    stop_.request_stop();
    if (thread_.joinable()) thread_.join();
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  bool inherited() const { return table_.domain().inherited(); }

  void notify() {
    const Epoch epoch = header_.load_phase().epoch();
    if (std::exchange(notified_in_, epoch) == epoch || due_.load() || inherited()) return;
    const std::lock_guard lock(mutex_);
    due_ = true;
    try {
      if (!thread_.joinable()) {
        thread_ = host::start_service("gracetree-comp", housekeeping_cores(table_.domain()),
                                      [this] { run(stop_.get_token()); });
      }
    } catch (const std::system_error&) {
      due_ = false;  // the next change tries again
    }
    wake_.notify_one();
  }

 private:
  static constexpr auto kGap = 20ms;

  void run(const std::stop_token& stop) {
    using Clock = std::chrono::steady_clock;
    std::unique_lock lock(mutex_);
    for (Clock::duration rest = kGap; wake_.wait(lock, stop, [this] { return due_.load(); });) {
      const Epoch before = header_.load_phase().epoch();
      wake_.wait_for(lock, stop, std::exchange(rest, kGap), [] { return false; });
      if (stop.stop_requested()) return;
      // At this rate of change, a new forest would be out of date before it was built.
      if (header_.load_phase().epoch() - before > RecentLinks::kSize) continue;
      due_ = false;
      lock.unlock();
      const Clock::time_point start = Clock::now();
      const Status status = compile_once();
      rest = std::max<Clock::duration>(status == Status::ok || status == Status::conflict ? kGap : 1s,
                                       4 * (Clock::now() - start));
      lock.lock();
      if (status != Status::ok) due_ = true;
    }
  }

  Status compile_once() const {
    if (table_.totals().rules > 2 * Forest::kMostRules) return Status::ok;
    try {
      Processor processor(table_.domain(), "table-compiler", Admission::exempt);
      return compile(table_, processor);
    } catch (const std::exception&) {
      return Status::memory_full;  // or the domain has no room for a processor
    }
  }

  const Table table_;
  const TableHeader& header_;
  std::optional<Epoch> notified_in_;
  std::atomic<bool> due_ = false;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::stop_source stop_;
  host::OwnThread thread_;
};

Compiler::Compiler(const Table& table) : impl_(std::make_unique<Impl>(table)) {}

// The child of a fork() does not have the thread; see ~TableBuilder().
Compiler::~Compiler() {
  if (impl_->inherited()) std::ignore = impl_.release();
}

void Compiler::notify() { impl_->notify(); }

}  // namespace gracetree::classifier
