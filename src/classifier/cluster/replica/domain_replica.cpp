// The classifier as a cluster's replicated state: decodes each record, and gives it to its table.
#include <sstream>

#include "classifier/cluster/records/inline_load.hpp"
#include "classifier/cluster/replica/arrivals.hpp"
#include "classifier/cluster/replica/due_tables.hpp"
#include "classifier/cluster/replica/expiry_lookout.hpp"
#include "classifier/cluster/replica/holdings.hpp"
#include "classifier/cluster/replica/inspectable_replica.hpp"
#include "classifier/cluster/replica/restore_mark.hpp"
#include "classifier/cluster/replica/room.hpp"
#include "classifier/cluster/replica/table_set.hpp"
#include "classifier/cluster/sets/set_replica.hpp"
#include "classifier/counters/tallies.hpp"
#include "classifier/table/heap_full.hpp"
#include "cluster/agent/apply/replica_failure.hpp"
#include "cluster/agent/submit/unknown_verdict.hpp"
#include "host/write/shared_spans.hpp"

namespace gracetree::classifier {
namespace {

using cluster::Position;
using cluster::Verdict;

static_assert(kMaxNamedTables < cluster::kMaxParts);

constexpr Verdict kNotKnown{cluster::kUnknownCause};
static_assert(static_cast<Rejection>(kNotKnown.cause & 0xFF) == Rejection::kNotHeld);

class DomainReplica final : public InspectableReplica {
 public:
  DomainReplica(const Domain& domain, ReplicaOptions options) : tables_(domain, std::move(options)) {
    in_batch_.reserve(1 + kMaxNamedTables);  // Noting a begun batch must not throw.
    sets_.placing = {[this] { return tables_.is_divided(); }, &TableReplica::is_placed,
                     [this] { return tables_.own_name().empty(); },
                     [this] { arrivals_.spoil_all(last_set_record_); }};
  }

  std::string_view application() const override { return "classifier"; }
  bool has_data() const override {
    return tables_.main().totals() != Totals{} || TableDirectory::find(tables_.domain()) != nullptr ||
           sets::SetStore::find(tables_.domain()) != nullptr;
  }

  void begin_batch(std::span<const cluster::Record> records) override {
    end_batch();
    if (!records.empty()) tables_.tidier().note_records(records.back().reclaimed);
    edits_.clear();
    next_record_ = fetched_ = 0;
    next_skipped_ = 0;
    skipped_.clear();
    last_skipped_.reset();
    if (!tables_.holds_all()) {
      for (const cluster::Record& record : records) {
        if (is_skipped(record)) skipped_.push_back(record.position);
      }
    }
    decoded_.assign(records.size() - skipped_.size(), blank_);
    auto skipped = skipped_.begin();
    for (Decoded* next = decoded_.data(); const cluster::Record& record : records) {
      if (skipped != skipped_.end() && *skipped == record.position) {
        ++skipped;
        continue;
      }
      Decoded& decoded = *next++;
      decoded.position = record.position;
      decoded.first = edits_.size();
      decoded.is_change = !record.legacy && record.staged == nullptr &&
                          decode_change(record.update, decoded.conditions, edits_);
      decoded.end = edits_.size();
      if (!decoded.is_change)
        decoded.conditions = record.staged != nullptr ? address_of_switch(record) : Conditions{};
    }
  }

  Verdict decide(const cluster::Record& record) override try {
    if (next_skipped_ < skipped_.size() && skipped_[next_skipped_] == record.position) {
      ++next_skipped_;
      return kNotKnown;
    }
    const bool alone = next_record_ >= decoded_.size() || decoded_[next_record_].position != record.position;
    if (alone) begin_batch({&record, 1});
    if (decoded_.empty()) return kNotKnown;
    try {
      tables_.follow(record.feature_level);
      const Verdict verdict = route(record, decoded_[next_record_++]);
      if (alone) end_batch();
      return verdict;
    } catch (...) {
      TableReplica* const failed = run_.table;
      end_batch();
      if (failed != nullptr) failed->give_back(record.position);
      throw;
    }
  } catch (const HeapFull& shortage) {
    throw cluster::ShortOfHeap(shortage.what());
  }
  void apply(const cluster::Record& record) override { decide(record); }

  void end_batch() override {
    decoded_.clear();
    skipped_.clear();
    run_ = {};
    end_tables_batches();
    sets_.end_batch();
  }

  // All the tables retire through one processor.
  void release(Position through) override {
    tables_.main().release(through);
    sets_.release();
    tables_.tidier().note_release();
    // The figures that `status` shows need not wait for a record.
    if (agent_ == nullptr) agent_ = cluster::ResumeState::find(tables_.domain());
    if (agent_ != nullptr && judges_by_size(agent_->feature_level)) tables_.follow(agent_->feature_level);
  }

  void snapshot(std::ostream& out) override {
    RestoreMark::write(out, restore_mark_.state());
    sets_.image().write(out);
    tables_.snapshot(out);
  }
  std::function<void(std::ostream&)> freeze() override {
    std::function<void(std::ostream&)> tables = tables_.freeze();
    if (!tables) return {};
    return
        [mark = restore_mark_.state(), sets = sets_.image(), tables = std::move(tables)](std::ostream& out) {
          RestoreMark::write(out, mark);
          sets.write(out);
          tables(out);
        };
  }
  void snapshot_part(cluster::Part part, std::ostream& out) override {
    if (TableReplica* table = tables_.find(part)) return table->side(Side::kStable).snapshot(out);
    write_image(out, {}, {}, 1);
  }
  bool has_part(cluster::Part part) const override { return tables_.share(part) != nullptr; }
  void restore(std::istream& in) override {
    forget_deadlines();
    restore_mark_.restore(in);
    sets_.restore(in, false, [&] { tables_.restore(in); });
  }
  bool has_private_blocks() const override { return true; }
  // A checkpoint ends a batch, whose last position has no record. The one before it may be released between
  // attempts, so the tables that one attempt has replaced make room for the next.
  void advance_to(std::istream& in, Position position) override {
    forget_deadlines();
    restore_mark_.restore(in);
    sets_.restore(in, true, [&] { tables_.restore(in, Position{static_cast<std::uint64_t>(position) - 1}); });
  }

  // If this replica has yet to make the table, the switch finds nothing staged, and the call is repeated.
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents,
                           std::stop_token stop) override {
    if (is_set_record(file.header)) return sets_.stage(file, contents);
    if (decode_header(file.header).operation == TableOperation::kDelete) return cluster::Readiness::kReady;
    if (judges_by_size(file.feature_level)) host::SharedSpans::allow(tables_.domain());
    const std::shared_ptr<TableReplica> table = tables_.share(file.part);
    if (!table) return cluster::Readiness::kReady;
    // The next new table waits for an erased one's build, which therefore must not wait for its file.
    const std::stop_token erasure = table->erasure();
    const std::stop_callback on_erasure(erasure, [&] {
      if (file.forgo) file.forgo();
    });
    try {
      const cluster::Readiness readiness = table->stage(file, contents, std::move(stop));
      if (!erasure.stop_requested()) return readiness;
    } catch (...) {
      if (!erasure.stop_requested()) throw;
    }
    return cluster::Readiness::kReady;
  }
  std::uint64_t staged_bytes_on_a_host() const override {
    std::uint64_t live = RoomLimits(tables_.domain(), {}).regions();
    std::uint64_t staged = 0;
    for (const auto& [id, table] : tables_.share_all()) {
      if (table->is_placed()) continue;  // The hosts that must build it answer for themselves.
      const Totals totals = table->totals();
      live += id == kMainTable || totals.revision != 0 ? bytes_when_built(totals) : 0;
      staged += table->staged_bytes();
    }
    return staged != 0 ? live + staged : 0;
  }
  void prepare_switch(const cluster::StagedFile& file) override {
    if (TableReplica* table = tables_.find(file.part)) table->prepare_switch(file);
  }
  void discard(cluster::LoadId /*load*/) override {
    for (const auto& [id, table] : tables_.all()) table->discard();
    sets_.discard();
  }

  LogTime proposal_due() const override { return proposal_due_; }

  std::optional<cluster::Proposal> propose(LogTime now) override {
    end_batch();
    if (auto proposal = sets_.propose(now)) return proposal;
    learn_deadlines();
    Expiry expiry;
    TableReplica* table = nullptr;
    for (std::size_t left = due_tables_.advance_to(now); expiry.empty() && left > 0; --left) {
      const TableId id = due_tables_.next_turn();
      table = tables_.find(id);
      if (table != nullptr) expiry = table->take_expired(now);
      due_tables_.note(id, table != nullptr ? table->next_deadline() : kNever);
    }
    proposal_due_ = std::min(sets_.proposal_due(), due_tables_.next_deadline());
    if (expiry.empty()) return std::nullopt;
    const TableReplica& asked = *table;
    std::optional<cluster::Proposal> proposal = expiry.proposal(asked.shown_as());
    if (proposal && asked.in_rollout()) proposal->retired_bytes *= 2;
    return proposal;
  }

  std::unique_ptr<cluster::Lookout> post_lookout(const cluster::StagedFile& file) override {
    auto lookout =
        std::make_unique<ExpiryLookout>(file.part, [table = tables_.share(file.part), load = file.load] {
          return table ? table->staged_deadlines(load) : nullptr;
        });
    learn_deadlines();
    for (const auto& [id, deadline] : due_tables_.all()) {
      if (const TableReplica* const table = tables_.find(id))
        lookout->add(table->shown_as(), table->known_deadlines());
    }
    return lookout;
  }

  cluster::PartialReplica* partial() override { return &arrivals_; }

  std::vector<cluster::Tally> tallies(std::uint32_t subject) const override {
    if (subject == Holdings::kSubject) return Holdings::tallies(tables_.domain(), tables_.own_name());
    TableDirectory* const directory =
        subject != kMainTable ? TableDirectory::find(tables_.domain()) : nullptr;
    if (const TableSlot* const slot = directory != nullptr ? directory->slot_of(subject) : nullptr) {
      if (const auto shown = TableName::shown_as(slot->occupant().name.view()))
        return tables_.side_tallies(*slot, *shown);
    }
    return local_tallies(tables_.domain(), subject);
  }

  std::vector<NewRule> rules_numbered(TableId id, Side side, std::uint32_t number) override {
    TableReplica* const table = tables_.find(id);
    return table != nullptr ? table->side(side).rules_numbered(number) : std::vector<NewRule>();
  }
  void write_side(TableId id, Side side, std::uint64_t revision, std::ostream& out) override {
    tables_.all().at(id)->side(side).snapshot(out, revision);
  }
  std::uint32_t smallest_block(TableId id) override {
    TableReplica* const table = tables_.find(id);
    const std::optional<BlockSizes> sizes = table != nullptr ? table->image_header().sizes : std::nullopt;
    if (!sizes) return kMinRuleBytes;
    const auto used =
        std::ranges::find_if(sizes->sizes(), [](const BlockSizes::Size& size) { return size.rules != 0; });
    return used != sizes->sizes().end() ? used->bytes : kMinRuleBytes;
  }
  void observe_sets(SetObserver observer) override { sets_.observer = std::move(observer); }

 private:
  // A record of the batch, and its part of edits_.
  struct Decoded {
    Position position;
    std::size_t first;
    std::size_t end;
    bool is_change;  // and a sound one
    Conditions conditions;
  };
  // Records in a row for one table.
  struct Run {
    TableReplica* table = nullptr;
    std::size_t records_end = 0;
    std::size_t edits_end = 0;
  };

  static Conditions decode_header(std::string_view header) {
    std::vector<RuleEdit> none;
    return decode_change(header, none).value_or(Conditions{});
  }

  // A deletion that needs its caller's confirmation comes as the switch to an empty file. The switch that
  // begins a rollout changes the tables too.
  static Conditions address_of_switch(const cluster::Record& record) {
    const Conditions header = decode_header(record.update);
    if (header.operation == TableOperation::kDelete || header.operation == TableOperation::kArrange)
      return header;
    return {.table = record.staged->part, .author = header.author, .session = header.session};
  }

  Verdict end_session(const Conditions& conditions, Position position) {
    if (Position{conditions.session} >= position) return rejected(Rejection::kMalformed, 0);
    tables_.ended_sessions().add(conditions.author, conditions.session);
    return {};
  }

  Verdict decide_inline(const cluster::Record& record) {
    end_batch();
    const InlineLoad load(record);
    if (!load.is_sound()) return rejected(Rejection::kMalformed, 0);
    const cluster::StagedFile& file = *load.as_switch().staged;
    std::istringstream image{std::string(load.image())};
    if (stage(file, image, {}) != cluster::Readiness::kReady)
      throw HeapFull("there is no room to build a table");
    const Verdict verdict = decide(load.as_switch());
    if (TableReplica* const table = tables_.find(file.part)) table->discard();
    return verdict;
  }

  Verdict route(const cluster::Record& record, const Decoded& decoded) {
    if (!decoded.is_change && !record.legacy && is_set_record(record.update)) [[unlikely]] {
      run_ = {};
      end_tables_batches();
      last_set_record_ = record.position;
      const Verdict verdict = sets_.decide(record);
      proposal_due_ = std::min(proposal_due_.load(), sets_.proposal_due());
      return verdict;
    }
    if (!decoded.is_change && InlineLoad::takes(record)) [[unlikely]]
      return decide_inline(record);
    const Conditions& conditions = decoded.conditions;
    if (conditions.session != 0) {
      if (conditions.ends_session) return end_session(conditions, record.position);
      if (tables_.ended_sessions().has(conditions.author, conditions.session))
        return rejected(Rejection::kSessionEnded, 0);
    }
    if (conditions.changes_tables()) [[unlikely]] {
      run_ = {};
      end_tables_batches();
      if (const auto change = LayoutChange::decode(conditions.layout); change && !change->is_of_placement())
        forget_deadlines();
      arrivals_.foresee(record, conditions);
      const Verdict verdict = tables_.decide(record, conditions);
      arrivals_.drop_unwanted();
      return rejection_of(verdict) == Rejection::kNotHeld ? kNotKnown : verdict;
    }
    if (next_record_ > run_.records_end) begin_run(decoded);
    if (run_.table == nullptr) return pass_over(record, decoded);
    TableReplica& table = *run_.table;
    if (!decoded.is_change) [[unlikely]] {
      if (record.staged != nullptr) return table.decide_switch(record);
      if (!record.legacy && RestoreMark::takes(record.update)) return restore_mark_.decide(record);
      return record.legacy ? table.decide_legacy(record)
                           : rejected(Rejection::kMalformed, table.totals().revision);
    }
    // The judge fetches the rest of a large change as it goes.
    fetched_ = std::max(fetched_, decoded.first);
    if (fetched_ < decoded.end) {
      const std::size_t count = std::min(Writer::kEditsPrefetched, run_.edits_end - fetched_);
      table.prefetch(std::span(edits_).subspan(fetched_, count));
      fetched_ += count;
    }
    return table.decide_edits(record, conditions,
                              std::span(edits_).subspan(decoded.first, decoded.end - decoded.first));
  }

  // Only between batches can a table that this host lacks come to it, or begin to be expected.
  bool is_skipped(const cluster::Record& record) {
    const std::optional<TableId> id =
        !record.legacy && record.staged == nullptr ? table_of_edits(record.update) : std::nullopt;
    if (!id || (id != last_skipped_ && (!tables_.lacks(*id) || arrivals_.expects(*id)))) return false;
    last_skipped_ = id;
    return true;
  }

  Verdict pass_over(const cluster::Record& record, const Decoded& decoded) {
    const TableId id = decoded.conditions.table;
    if (!tables_.lacks(id)) return rejected(Rejection::kNoTable, 0);
    if (arrivals_.expects(id))
      decoded.is_change ? arrivals_.keep(id, record) : arrivals_.spoil(id, record.position);
    return kNotKnown;
  }

  void begin_run(const Decoded& first) {
    const TableId id = first.conditions.table;
    std::size_t end = next_record_;
    while (end < decoded_.size() && decoded_[end].conditions.table == id) ++end;
    if (run_.table != nullptr) run_.table->prefetch({});
    run_ = {tables_.find(id), end, decoded_[end - 1].end};
    if (run_.table != nullptr && run_.table->is_hidden()) run_.table = nullptr;
    fetched_ = first.first;
    if (run_.table == nullptr || run_.table->in_batch()) return;
    // The log chooses the order of the tables, so the applier never waits for one while it has another's
    // lock, or is inside its section, which would hold up every free.
    run_.table->begin_batch([this] { end_tables_batches(); });
    in_batch_.push_back(run_.table);
  }

  void end_tables_batches() {
    for (; !in_batch_.empty(); in_batch_.pop_back()) {
      in_batch_.back()->end_batch();
      TableReplica& table = *in_batch_.back();
      for (const Side side : {Side::kStable, Side::kStaged}) {
        const Deadline next = table.side(side).next_deadline();
        due_tables_.note(table.side(side).id(), next);
        if (next < proposal_due_.load()) proposal_due_ = next;
      }
    }
  }

  // For when tables get other rules outside a batch.
  void forget_deadlines() {
    knows_deadlines_ = false;
    proposal_due_ = LogTime{};
  }
  void learn_deadlines() {
    if (knows_deadlines_) return;
    for (const auto& [id, table] : tables_.all()) due_tables_.note(id, table->next_deadline());
    knows_deadlines_ = true;
  }

  mutable TableSet tables_;
  SetReplica sets_{tables_};
  Arrivals arrivals_{tables_, [this] { forget_deadlines(); }};
  RestoreMark restore_mark_{SharedState::of(tables_.domain()).restore_mark};

  const cluster::ResumeState* agent_ = nullptr;
  std::atomic<LogTime> proposal_due_{};
  DueTables due_tables_;
  bool knows_deadlines_ = false;
  Position last_set_record_{};

  // The batch in hand.
  std::vector<RuleEdit> edits_;
  std::vector<Decoded> decoded_;
  const Decoded blank_{};  // Copying this is several times as quick as what the compiler does to clear one.
  std::vector<TableReplica*> in_batch_;
  Run run_;
  std::vector<Position> skipped_;  // Those records are for tables that this host lacks, and are not decoded.
  std::size_t next_skipped_ = 0;
  std::optional<TableId> last_skipped_;
  std::size_t next_record_ = 0;
  std::size_t fetched_ = 0;  // edits whose memory has been asked for
};

}  // namespace

std::unique_ptr<cluster::Replica> make_replica(const Domain& domain, ReplicaOptions options) {
  return std::make_unique<DomainReplica>(domain, std::move(options));
}

}  // namespace gracetree::classifier
