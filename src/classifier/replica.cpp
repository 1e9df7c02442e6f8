// An agent may die at any point of a record, and the next must finish it without making any edit twice.
// So before each edit the replica notes, in the domain, the edit's place in the log and the rule's version.
// Nobody else edits the table, so the edit happened if and only if that version has changed.
#include "classifier/replica.hpp"

#include <fmt/format.h>

#include <map>
#include <sstream>
#include <thread>

#include "classifier/image.hpp"
#include "classifier/placement.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;

constexpr std::string_view kStateRegion = "classifier.replica";

// Only the member's one agent writes this.
struct State {
  std::atomic<bool> filled;
  std::atomic<std::uint64_t> position;  // of the record that `cursor` is about
  std::atomic<std::uint64_t> cursor;    // the edit's index << 32 | the rule's version before it, or 0
  std::atomic<std::uint64_t> rejected;
  std::array<std::atomic<std::uint64_t>, 1024> rejections;  // position << 8 | Outcome
};

// A processor is made, used and destroyed by one thread, which need not be the one that owns the replica.
struct Applier {
  explicit Applier(Table shared)
      : table(std::move(shared)),
        processor(table.domain(), kReplicaProcessorName),
        writer(table, processor, Writer::Company::kOnlyInserter) {}

  Table table;
  Processor processor;
  Writer writer;
  std::optional<Guard> section;  // lasts for a batch
};

std::atomic<std::uint64_t> replicas_made = 0;
thread_local std::map<std::uint64_t, Applier> appliers;

class TableReplica final : public cluster::Replica {
 public:
  TableReplica(const Domain& domain, ReplicaOptions options)
      : options_(std::move(options)),
        generator_(options_.base ? std::make_unique<Generator>(*options_.base) : nullptr),
        state_(*reinterpret_cast<State*>(domain.region(kStateRegion, sizeof(State)).data())),
        inherited_(Table::open(domain).has_value()),
        table_(open_or_fill(domain)) {
    state_.filled = true;
  }

  ~TableReplica() override { appliers.erase(id_); }
  TableReplica(const TableReplica&) = delete;
  TableReplica& operator=(const TableReplica&) = delete;

  void begin_batch(std::span<const cluster::Record> records) override {
    edits_.clear();
    decoded_.clear();
    next_record_ = fetched_ = 0;
    for (const cluster::Record& record : records) {
      const std::size_t first = edits_.size();
      const bool valid = record.update.empty() || decode_edits(record.update, generator_.get(), edits_);
      decoded_.push_back({record.position, first, edits_.size() - first, valid});
    }
    in_batch_ = &applier();
    in_batch_->section.emplace(in_batch_->processor);
  }

  void apply(const cluster::Record& record) override {
    if (next_record_ < decoded_.size() && decoded_[next_record_].position == record.position) {
      return apply_next(record.interrupted);
    }
    begin_batch({&record, 1});
    apply_next(record.interrupted);
    end_batch();
  }

  void end_batch() override {
    decoded_.clear();
    applier().section.reset();
  }

  void release(Position through) override {
    applier().processor.open_gate(static_cast<std::uint64_t>(through));
  }

  void snapshot(std::ostream& out) override {
    // No section is needed, and a long one would hold up frees: only this thread retires rules.
    out << encode_image(take_image(table_, generator_.get()));
  }

  void restore(std::istream& in) override {
    std::ostringstream bytes;
    bytes << in.rdbuf();
    const TableImage image = decode_image(std::move(bytes).str());
    if (image.base != base()) {
      throw Error("the snapshot is of a rule table with another base or capacity than this member's");
    }
    state_.position = 0;
    become(image);
  }

 private:
  static constexpr std::uint64_t kNoCursor = UINT64_MAX;

  // A record of the batch, and its part of edits_.
  struct Decoded {
    Position position;
    std::size_t first;
    std::size_t count;
    bool valid;
  };

  GeneratorSpec base() const { return options_.base.value_or(GeneratorSpec{}); }
  Applier& applier() { return appliers.try_emplace(id_, table_).first->second; }

  Table open_or_fill(const Domain& domain) const {
    if (Table table = Table::create(domain); table.index() || !generator_) return table;
    return fill(domain, *generator_, {options_.fill_threads, options_.fill_progress});
  }

  std::uint32_t version_of(const RuleKey& key) const {
    const Rule* rule = table_.find(key);
    return rule != nullptr ? rule->version : 0;
  }

  void apply_next(bool interrupted) {
    const Decoded& record = decoded_[next_record_++];
    const auto position = static_cast<std::uint64_t>(record.position);
    const auto edits = std::span(edits_).subspan(record.first, record.count);
    untouched_ = false;
    if (!record.valid) reject(position, Outcome::kRefused);
    std::size_t index = 0;
    if (interrupted && state_.position == position) {
      index = resume(edits);
    } else {
      state_.cursor.store(kNoCursor, std::memory_order_release);
      state_.position.store(position, std::memory_order_release);
    }
    for (; index < edits.size(); ++index) {
      fetch_from(record.first + index);
      apply_edit(edits[index], position, index);
    }
  }

  void fetch_from(std::size_t first) {
    if (first < fetched_) return;
    fetched_ = std::min(first + Writer::kEditsPrefetched, edits_.size());
    in_batch_->writer.prefetch(std::span(edits_).subspan(first, fetched_ - first));
  }

  // The first edit of the interrupted record that has not been made.
  std::size_t resume(std::span<const Edit> edits) {
    const std::uint64_t cursor = state_.cursor;
    const std::size_t index = cursor >> 32;
    if (index >= edits.size()) return 0;
    in_batch_->writer.settle();
    return version_of(edits[index].key) == static_cast<std::uint32_t>(cursor) ? index : index + 1;
  }

  // Notes that the edit is about to be made over `version`, and says how the old version is to be freed.
  Change announce(const Edit& edit, std::uint32_t version, std::uint64_t position, std::size_t index) {
    // Release keeps the note after the previous swap; this edit's swap is a full barrier.
    state_.cursor.store(std::uint64_t{index} << 32 | version, std::memory_order_release);
    const std::uint64_t old_tag = version != 0 ? Rule{{edit.key.number}, 0, version}.tag() : 0;
    if (options_.before_edit && (version == 0) == (edit.operation == Operation::kInsert)) {
      const std::uint64_t new_tag = edit.operation == Operation::kErase ? 0 : edit.result(version).tag();
      options_.before_edit(Position{position}, old_tag, new_tag);
    }
    return {.disposal = {.note = {position, old_tag}, .gate = position}};
  }

  void apply_edit(const Edit& edit, std::uint64_t position, std::size_t index) {
    Writer& writer = in_batch_->writer;
    if (edit.replaces()) {
      if (Replacement replacement = writer.prepare(edit); replacement.plan()) {
        const Change how = announce(edit, replacement.plan().before.version, position, index);
        const Status status = writer.commit(replacement, how);
        if (status != Status::ok) fail(edit, {Outcome::kRefused, status});
        return;
      }
    }
    const Result result = writer.apply(edit, announce(edit, version_of(edit.key), position, index));
    // A refusal is this member's alone, so skipping the edit would make it differ from the others.
    if (result.outcome == Outcome::kRefused) fail(edit, result);
    if (!result) reject(position, result.outcome);
  }

  void reject(std::uint64_t position, Outcome outcome) {
    auto& rejections = state_.rejections;
    if (rejections[state_.rejected % rejections.size()] >> 8 == position) return;
    rejections[++state_.rejected % rejections.size()] = position << 8 | static_cast<std::uint8_t>(outcome);
  }

  // No processor is reading, so old versions go through the gate that is already open.
  void become(const TableImage& image) {
    constexpr int kPatienceMilliseconds = 5000;
    Applier& own = applier();
    const Change how{.disposal = {.gate = table_.domain().gate()}};
    const auto apply = [&](std::span<const Edit> edits) {
      own.section.emplace(own.processor);
      own.writer.prefetch(edits);
      for (const Edit& edit : edits) {
        Result result = own.writer.apply(edit, how);
        for (int waited = 0; result.outcome == Outcome::kRefused && waited < kPatienceMilliseconds;
             ++waited) {
          own.section.reset();
          own.processor.collect();
          std::this_thread::sleep_for(std::chrono::milliseconds(1));
          result = own.writer.apply(edit, how);
        }
        if (!result) fail(edit, result);
      }
      own.section.reset();
      own.processor.collect();
    };
    if (std::exchange(untouched_, false)) return for_each_difference(generator_.get(), image, apply);
    for_each_difference(table_, generator_.get(), image, apply);
  }

  [[noreturn]] static void fail(const Edit& edit, const Result& result) {
    throw Error(fmt::format("this replica cannot change rule {}: {}", edit.key.number, describe(result)));
  }

  const std::uint64_t id_ = ++replicas_made;
  const ReplicaOptions options_;
  const std::unique_ptr<Generator> generator_;
  State& state_;
  const bool inherited_;  // an earlier agent made the table
  const Table table_;
  bool untouched_ = !inherited_;  // the table is exactly its base

  // The batch in hand.
  Applier* in_batch_ = nullptr;
  std::vector<Edit> edits_;
  std::vector<Decoded> decoded_;
  std::size_t next_record_ = 0;
  std::size_t fetched_ = 0;  // edits whose memory has been asked for
};

}  // namespace

std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options) {
  return std::make_unique<TableReplica>(domain, std::move(options));
}

std::optional<Outcome> rejection_at(const Domain& domain, Position position) {
  const auto* state = reinterpret_cast<const State*>(domain.find_region(kStateRegion).data());
  if (state == nullptr) return std::nullopt;
  for (const std::uint64_t entry : state->rejections) {
    if (entry != 0 && Position{entry >> 8} == position) return static_cast<Outcome>(entry & 0xFF);
  }
  return std::nullopt;
}

}  // namespace gracetree::classifier
