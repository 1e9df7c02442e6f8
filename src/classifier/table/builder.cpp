// Workers take runs of rules from a queue, copy each into a block of the new structure, and place the blocks
// in its index. The first worker also holds the root as a draft, so the heap frees the structure if the
// process dies.
#include "gracetree/classifier/builder.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>

#include "classifier/details/details.hpp"
#include "classifier/forest/compiler.hpp"
#include "classifier/index/placement.hpp"
#include "classifier/table/heap_full.hpp"
#include "classifier/threads.hpp"
#include "gracetree/structure.hpp"
#include "host/os/cancellation.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::size_t kRulesInRun = 2048, kFewestInRun = 64;
constexpr std::size_t kRunsForWorker = 4;
// One worker takes the rules in the order given, which gives a small table the same tuples each time.
constexpr std::uint64_t kRulesWorthAThread = 1 << 16;
constexpr std::uint64_t kBytesWorthAThread = 32 << 20;
// Each is a processor, and a member has only kProcessorsForCommands beyond its readers.
constexpr unsigned kMostWorkersByDefault = 32;
constexpr unsigned kMostPlanners = 8;  // A plan's steps last for milliseconds, and each starts its threads.
// A bound, since the builder's caller may be in a section.
constexpr std::chrono::seconds kLongestWaitForRoom{1};

void require(Status status) {
  if (status == Status::ok) return;
  const std::string text = fmt::format("cannot build the table: {}", to_string(status));
  if (status == Status::heap_full) throw HeapFull(text);
  if (status == Status::memory_full) throw OutOfRoom(text);
  throw Error(text);
}

}  // namespace

class TableBuilder::Impl {
 public:
  Impl(const Table& table, std::uint64_t rules, const BuildOptions& options)
      : table_(table), most_(rules), options_(options) {}
  ~Impl() {
    signal([this] { ending_ = true; });
    workers_.clear();
    if (dropped_form_ && !published_) compile_again();
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  void start() {
    if (most_ > Table::kMaxCapacity)
      throw Error(fmt::format("a table holds at most {} rules", Table::kMaxCapacity));
    const CoreList cores = housekeeping_cores(table_.domain());
    workers_.emplace_back(cores, [this] { reporting([this] { hold(); }); });
    wait_until([this] { return static_cast<bool>(index_); });
    unsigned threads = threads_for(
        options_.threads, std::max(most_ / kRulesWorthAThread, options_.bytes / kBytesWorthAThread), cores);
    if (options_.threads == 0) threads = std::min(threads, kMostWorkersByDefault);
    try {
      for (unsigned i = 1; i < threads; ++i)
        workers_.emplace_back(cores, [this, i] { reporting([this, i] { help(i); }); });
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads only take longer
    }
  }

  void add(std::span<const NewRule> rules) {
    const std::size_t in_run =
        std::clamp<std::size_t>(most_ / workers_.size() / kRunsForWorker, kFewestInRun, kRulesInRun);
    for (std::size_t first = 0; first < rules.size(); first += in_run) {
      const auto some = rules.subspan(first, std::min(in_run, rules.size() - first));
      std::vector<NewRule> run(some.begin(), some.end());
      const auto lock = wait_until([this] { return queue_.size() < kRunsForWorker * workers_.size(); });
      if (finished_) throw Error("the table's builder is finished");
      if ((added_ += run.size()) > most_)
        throw Error(fmt::format("the table's builder is for {} rules", most_));
      queue_.push_back(std::move(run));
      ++unfinished_;
      work_.notify_one();
    }
  }

  Totals finish() {
    auto lock = wait_until([this] { return unfinished_ == 0; });
    if (added_ > most_) throw Error(fmt::format("the table's builder is for {} rules", most_));
    if (std::exchange(finished_, true)) return totals_;
    work_.notify_all();
    for (const RuleKey& key : repeated_) keep_one(key);
    sort_tuples(index_);
    lock.unlock();
    with_root(table_, [this](Processor& processor, Draft& root) {
      forest_claim_ = compile_unpublished(table_, *root.as<TableRoot>(), totals_.rules, processor,
                                          threads_for(options_.threads, kMostPlanners));
    });
    return totals_;
  }

  void with_root(const Table& table, const TableAccess::BuilderWork& work) {
    if (table.domain().id() != table_.domain().id()) throw Error("the builder is for another domain's table");
    signal([&] { task_ = &work; });
    wait_until([this] { return task_ == nullptr; });
  }

  const Index& index() const { return index_; }
  bool needs_cluster() const { return needs_cluster_; }
  bool inherited() const { return table_.domain().inherited(); }

 private:
  template <typename Change>
  void signal(Change change) {
    const std::lock_guard lock(mutex_);
    change();
    work_.notify_all();
    done_.notify_all();
  }

  // Throws what a worker has thrown.
  template <typename Ready>
  std::unique_lock<std::mutex> wait_until(Ready ready) {
    if (inherited()) throw Error("the table's builder was made before fork()");
    const host::CancellationHeld held;
    std::unique_lock lock(mutex_);
    done_.wait(lock, [&] { return failure_ || ready(); });
    if (failure_) std::rethrow_exception(failure_);
    return lock;
  }

  template <typename Work>
  void reporting(Work work) {
    try {
      work();
    } catch (...) {
      signal([this] { failure_ = failure_ ? failure_ : std::current_exception(); });
    }
  }

  void hold() {
    Processor processor(table_.domain(), "table-builder0", Admission::exempt);
    Draft root = with_room(processor, [&] { return processor.make<TableRoot>(); });
    require(root.status());
    require(host::SharedSpans::begin_structure(processor, root, root.as<TableRoot>()->structure));
    structure_ = root.as<TableRoot>()->structure;
    {
      Builder builder(processor, structure_);
      make_index(processor, builder, *root.as<TableRoot>());
      take_runs(processor, builder);
    }
    std::unique_lock lock(mutex_);
    for (; work_.wait(lock, [this] { return ending_ || task_ != nullptr; }), !ending_; done_.notify_all()) {
      (*task_)(processor, root);
      task_ = nullptr;
    }
    published_ = !root;
  }

  void help(unsigned worker) {
    std::optional<Processor> processor;
    try {
      processor.emplace(table_.domain(), fmt::format("table-builder{}", worker), Admission::exempt);
    } catch (const Error&) {
      return;  // the domain is full, and fewer threads only take longer
    }
    Builder builder(*processor, structure_);
    take_runs(*processor, builder);
  }

  static Status status_of(const Block& block) { return block.status; }
  static Status status_of(const Draft& draft) { return draft.status(); }

  // The live table's compiled form gives way to the new rules. A replica sees to that itself.
  template <typename Allocate>
  std::invoke_result_t<Allocate> with_room(Processor& processor, Allocate allocate) {
    if (auto made = allocate(); status_of(made) != Status::heap_full) return made;
    const std::lock_guard lock(room_mutex_);
    if (reader_stalls_ || compiled_form_bytes(table_) == 0 || TableAccess::is_replica(table_))
      return allocate();
    // While a reader stalls, a dropped form would leave room neither for the load nor for the next form.
    reader_stalls_ = processor.synchronize(kLongestWaitForRoom) != Status::ok;
    if (!reader_stalls_) {
      dropped_form_ = true;
      free_compiled_form(table_, processor, kLongestWaitForRoom);
    }
    return allocate();
  }

  // A table that no longer changes would stay uncompiled for good.
  void compile_again() noexcept try {
    const Worker worker(housekeeping_cores(table_.domain()), [this] {
      reporting([this] {
        Processor processor(table_.domain(), "table-builder0", Admission::exempt);
        (void)processor.barrier(kLongestWaitForRoom);
        if (compiled_form_bytes(table_) == 0) compile(table_, processor, {});
      });
    });
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): lookups are only slower
  }

  void make_index(Processor& processor, Builder& builder, TableRoot& root) {
    const IndexShape shape = IndexShape::for_rules(most_, table_.id() != kMainTable);
    const bool large = TableAccess::takes_extent(table_, shape.bytes());
    const Block block = with_room(
        processor, [&] { return large ? builder.add_extent(shape.bytes()) : builder.add(shape.bytes()); });
    require(block.status);
    if (!large) std::memset(block.data, 0, shape.bytes());
    shape.format(block.data, std::random_device{}());
    new (root.indexes.data()) Slot(block.ref);
    root.current = block.ref.bits();
    try {
      if (options_.bytes != 0) table_.domain().reserve(options_.bytes);
    } catch (const Error& error) {
      throw OutOfRoom(error.what());
    }
    signal([&] { index_ = Index::at(table_.domain().base(), block.ref.offset()); });
  }

  void take_runs(Processor& processor, Builder& builder) {
    std::unique_lock lock(mutex_);
    for (;;) {
      work_.wait(lock, [this] { return ending_ || finished_ || failure_ || !queue_.empty(); });
      if (ending_ || finished_ || failure_) return;
      const std::vector<NewRule> run = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      done_.notify_all();
      std::vector<RuleKey> repeated;
      std::uint64_t bytes = 0;
      for (std::size_t first = 0; first < run.size(); first += kMostPrefetched)
        bytes +=
            build(processor, builder,
                  std::span(run).subspan(first, std::min(kMostPrefetched, run.size() - first)), repeated);
      lock.lock();
      repeated_.insert(repeated_.end(), repeated.begin(), repeated.end());
      totals_.rules += run.size();
      totals_.bytes += bytes;
      if (--unfinished_ == 0) done_.notify_all();
    }
  }

  // Returns the bytes of the new blocks.
  std::uint64_t build(Processor& processor, Builder& builder, std::span<const NewRule> rules,
                      std::vector<RuleKey>& repeated) {
    std::array<Ref, kMostPrefetched> all;
    const auto blocks = std::span(all).first(rules.size());
    std::uint64_t total = 0;
    for (std::size_t i = 0; i < rules.size(); ++i) {
      const auto& [rule, asked_bytes, given] = rules[i];
      if (!Edit{.key = rule.key, .bytes = asked_bytes, .details = given}.valid() || rule.version == 0)
        throw Error(fmt::format("cannot build the table: rule {} is not valid", rule.key.number));
      const Details details = merged(nullptr, rule.key.match, given.get());
      if (classifier::needs_cluster(details.get()) && !needs_cluster_) needs_cluster_ = true;
      const std::uint32_t bytes = block_bytes(asked_bytes, details.get());
      const Block block = with_room(processor, [&] { return builder.add(bytes); });
      require(block.status);
      StoredRule::write(block.data, bytes, {rule.key.canonical(), rule.action, rule.version}, {},
                        details.get());
      blocks[i] = block.ref;
      total += Domain::rounded_bytes(bytes);
    }
    place(index_, blocks);
    for (const Ref block : blocks) {
      const RuleKey& key = index_.rule(block)->key;
      const auto is_twin = [&](const IndexEntry& other) {
        return other.held.offset() != block.offset() && index_.rule(other.held)->key == key;
      };
      if (index_.numbers().any_for_key(key, at_positions(index_, is_twin))) repeated.push_back(key);
    }
    return total;
  }

  void keep_one(const RuleKey& key) {
    const Domain& domain = table_.domain();
    const auto rank = [&](Ref block) {
      return std::tuple(index_.rule(block)->version, index_.rule(block)->action, domain.block_bytes(block));
    };
    for (;;) {
      const Ref first =
          locate(index_, key, [](const StoredRule&) { return true; }).value_or(IndexEntry{}).held;
      const auto second =
          locate(index_, key, [&](const StoredRule& other) { return &other != &index_.stored(first); });
      if (!second) return;
      const Ref loser = rank(first) < rank(second->held) ? first : second->held;
      displace(index_, loser, {});
      --totals_.rules;
      totals_.bytes -= domain.block_bytes(loser);
      domain.free_now(loser);
    }
  }

  const Table table_;
  const std::uint64_t most_;
  const BuildOptions options_;
  // The first worker sets these two before the others start.
  Structure structure_{};
  Index index_;
  std::atomic<bool> needs_cluster_ = false;

  // A worker that finds the heap full waits here for the room that another is making.
  std::mutex room_mutex_;
  bool dropped_form_ = false;   // under room_mutex_
  bool reader_stalls_ = false;  // under room_mutex_

  std::mutex mutex_;  // guards the rest
  std::condition_variable work_, done_;
  std::deque<std::vector<NewRule>> queue_;
  std::size_t unfinished_ = 0;  // runs
  std::uint64_t added_ = 0;
  Totals totals_;
  std::vector<RuleKey> repeated_;
  const TableAccess::BuilderWork* task_ = nullptr;
  std::exception_ptr failure_;
  bool finished_ = false;
  std::unique_ptr<ForestClaim> forest_claim_;
  bool ending_ = false;
  bool published_ = false;

  std::vector<Worker> workers_;
};

TableBuilder::TableBuilder(const Table& table, std::uint64_t rules, const BuildOptions& options)
    : impl_(std::make_unique<Impl>(table, rules, options)) {
  impl_->start();
}

// The child of a fork() has none of the threads, and can neither wait for them nor destroy what they wait on.
TableBuilder::~TableBuilder() {
  if (impl_->inherited()) std::ignore = impl_.release();
}

void TableBuilder::add(std::span<const NewRule> rules) { impl_->add(rules); }

Totals TableBuilder::finish() { return impl_->finish(); }

void TableBuilder::find_matching(const Match& match, std::vector<Rule*>& found) {
  found.clear();
  if (!match.valid()) return;
  const Index& index = impl_->index();
  for_each_matching(index, match.canonical(), [&](const IndexEntry& entry) {
    found.push_back(&index.stored(entry.held).rule);
    return false;
  });
  sort_found(found);
}

bool TableBuilder::needs_cluster() const { return impl_->needs_cluster(); }

Index TableAccess::index(TableBuilder& builder) { return builder.impl_->index(); }

void TableAccess::with_root(TableBuilder& builder, const Table& table, const BuilderWork& work) {
  builder.impl_->with_root(table, work);
}

}  // namespace gracetree::classifier
