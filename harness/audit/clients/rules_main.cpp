// One process of the transaction audit. It runs until its standard input closes.
//
// Roles: an "agent" runs one member over the classifier's replica, a "worker" looks packets up and streams
// changes, and a "loader" loads tables and rolls them back.
#include <gracetree/classifier/cluster.hpp>

#include "member.hpp"
#include "policies.hpp"

namespace gracetree::audit {
namespace {

using classifier::ChangeReceipt;
using classifier::Effect;
using classifier::Rule;

// The judge has the same numbers.
enum class Call : Word { change = 1, load, rollback };

// Passes every call on, and tells which switch is a rollback.
class WatchedReplica final : public cluster::Replica {
 public:
  WatchedReplica(const Client& client, const Domain& domain) : record_(client.record()), domain_(domain) {
    classifier::ReplicaOptions options{.threads = 2};
    options.before_edit = [this](cluster::Position position, const Rule&, const Rule& after) {
      if (after.key.number - 1 < kSigned) took_effect(position, Call::change, after.action);
    };
    options.after_change = [this](cluster::Position position, std::uint64_t) {
      if (position == switch_) took_effect(position, kind_, kind_ == Call::load ? loaded_id() : 0);
    };
    inner_ = classifier::make_replica(domain, std::move(options));
  }

  std::string_view application() const override { return inner_->application(); }
  cluster::Verdict decide(const cluster::Record& entry) override {
    if (entry.staged != nullptr) {
      switch_ = entry.position;
      kind_ = entry.staged->is_rollback ? Call::rollback : Call::load;
    }
    return inner_->decide(entry);
  }
  void release(cluster::Position through) override { inner_->release(through); }
  void snapshot(std::ostream& out) override { inner_->snapshot(out); }
  void restore(std::istream& in) override { inner_->restore(in); }
  void begin_batch(std::span<const cluster::Record> entries) override { inner_->begin_batch(entries); }
  void end_batch() override { inner_->end_batch(); }
  cluster::Readiness stage(const cluster::StagedFile& file, std::istream& contents,
                           std::stop_token stop) override {
    return inner_->stage(file, contents, std::move(stop));
  }
  Word staged_bytes_on_a_host() const override { return inner_->staged_bytes_on_a_host(); }
  void prepare_switch(const cluster::StagedFile& file) override { inner_->prepare_switch(file); }
  void discard(cluster::LoadId load) override { inner_->discard(load); }

 private:
  // Only a claim about the order. The judge replays that order, and holds every answer against the replay.
  void took_effect(cluster::Position position, Call kind, Word id) {
    record_.note("effect", 0, {word(position), word(kind), id});
  }
  Word loaded_id() const {
    Processor processor(domain_, "audit", Admission::exempt);
    const Guard guard(processor);
    const Rule* filler = classifier::Table::open(domain_)->lookup(packet_of(kFirstFiller));
    return filler != nullptr ? filler->action : 0;
  }

  Record& record_;
  Domain domain_;
  cluster::Position switch_{};
  Call kind_{};
  std::unique_ptr<cluster::Replica> inner_;
};

// Records the whole table, and whether the heap holds anything else. The table may still be being compiled.
void take_stock(const Client& client, const Domain& domain) {
  const classifier::Table table = classifier::Table::open(domain).value();
  Processor processor(domain, "audit", Admission::exempt);
  if (client.planted("abandoned-load")) processor.keep(processor.allocate(classifier::kMinRuleBytes));
  Word blocks = 0, sum = 0;
  Census census;
  for (int tries = 0; tries < 50; ++tries, sleep_us(100'000)) {
    domain.barrier(1s);
    const Guard guard(processor);
    blocks = table.summary().blocks;
    census = domain.census();
    if (census.live_blocks == blocks && census.draft_blocks + census.freeing_blocks == 0) break;
  }
  const Guard guard(processor);
  table.for_each([&sum](const Rule& rule, Ref) { sum += print_of(rule); });
  client.record().note("final", 0, {table.revision(), table.totals().rules, sum});
  client.record().note("census", 0, {blocks, census.live_blocks, census.draft_blocks, census.freeing_blocks});
}

void run_agent(Client& client, const cluster::Config& config, cluster::MemberIndex index) {
  Domain domain = config.open_domain(index, {.log_reports = false});
  WatchedReplica replica(client, domain);
  cluster::AgentOptions options;
  options.events.joined = [&client](cluster::Incarnation incarnation) {
    client.record().note("joined", 0, {word(incarnation)});
  };
  options.link_up = [&sides = map_file<Sides>(client.folder() / "sides"), index](cluster::MemberIndex other) {
    return linked(sides, index, other);
  };
  cluster::Agent agent(config, index, domain, replica, options);
  serve(client, agent, 0, [&](const Order&) { take_stock(client, domain); });
}

class Operator {
 public:
  Operator(Client& client, const cluster::Config& config, cluster::MemberIndex index)
      : client_(client), record_(client.record()), next_id_(client.id() << 16) {
    if (!cluster::Client(config, index).wait_until_joined(120s)) throw Error("the host did not join");
    rules_.emplace(config, index);
  }

  void run() {
    for (Word left = client_.number("readers"); left > 0; --left)
      client_.spawn([this](Word thread) { look_up(thread); });
    client_.spawn([this](Word thread) { client_.text("role") == "loader" ? load(thread) : edit(thread); });
    if (client_.number("readers") != 0) client_.spawn([this](Word thread) { list(thread); });
    record_.note("ready", 0);
    for (Order order; order.read();) stall_ms_ = order.milliseconds;
    client_.stop();
    while (unanswered_ != 0) sleep_us(1000);
  }

 private:
  static Word print_of_all(std::span<const Rule* const> answers) {
    Word sum = 0;
    for (const Rule* rule : answers) sum += rule != nullptr ? print_of(*rule) : 0;
    return sum;
  }

  // Records each view that differs from the last, and the same one again every 50 ms.
  void look_up(Word thread) {
    Dice dice = client_.dice(thread);
    const classifier::Table& table = rules_->table();
    Processor processor(table.domain(), client_.name_of(thread));
    const auto packets = probes();
    std::array<const Rule*, kProbes> answers{};
    for (Word last = 0, recorded = 0; client_.running(); sleep_us(dice.below(1000))) {
      processor.busy();
      for (Word left = dice.below(100); left > 0; --left, processor.quiescent()) {
        const Word begin = now();
        table.lookup(packets, answers);
        if (client_.planted("half-a-change") && dice.one_in(100)) {
          sleep_us(5000);
          table.lookup(std::span(packets).first(kSigned), answers);
        }
        const Word view = print_of_all(answers), end = now();
        if (client_.planted("stale-view") && dice.one_in(100))
          record_.add("view", thread, begin, end, {last});
        if (view != std::exchange(last, view) || end - recorded > 50'000'000)
          record_.add("view", thread, begin, recorded = end, {view});
        if (!dice.one_in(2000) && stall_ms_ == 0) continue;
        if (client_.planted("early-free")) processor.idle();
        sleep_us(stall_ms_.exchange(0) * 1000 + dice.below(40'000));
        record_.add("section", thread, begin, now(), {view, print_of_all(answers) == view});
        if (client_.planted("early-free")) processor.busy();
      }
      processor.idle();
    }
  }

  void list(Word thread) {
    for (Dice dice = client_.dice(thread); client_.running(); sleep_us(dice.below(1'000'000))) {
      const Word begin = now();
      const auto listing = rules_->list();
      Word sum = 0;
      for (const Rule& rule : listing.rules) sum += print_of(rule);
      const Word revision = listing.revision - Word{client_.planted("torn-list")};
      record_.add("list", thread, begin, now(), {revision, listing.rules.size(), sum});
    }
  }

  bool has_ids() const { return next_id_ + 1 < (client_.id() + 1) << 16; }
  // The revision that the call insists on, if any. The record has it plus one.
  std::optional<Word> condition(Dice& dice, Word one_in) const {
    return dice.one_in(one_in) ? std::optional(rules_->table().revision() + dice.below(3)) : std::nullopt;
  }
  Event& begin(Word thread, Call kind, std::optional<Word>& if_revision) {
    Event& event = record_.call("call", thread, {++next_id_, word(kind), if_revision ? *if_revision + 1 : 0});
    if (client_.planted("ignored-condition")) if_revision.reset();
    return event;
  }
  void finish(Event& event, ChangeReceipt receipt) {
    const Word id = event.values[0];
    if (receipt && id % 50 == 0 && client_.planted("false-refusal")) receipt = {.effect = Effect::kRefused};
    if (receipt.rejection != classifier::Rejection::kNone && client_.planted("hidden-rejection"))
      receipt.effect = Effect::kApplied;
    const Word cause = word(receipt.rejection) | word(receipt.outcome) << 8 | Word{receipt.edit} << 16;
    record_.note("receipt", receipt.discarded, {id, word(receipt.position), receipt.revision, cause});
    event.finish(word(receipt.effect));
    if (!receipt || id % 4 != 0) return;
    const auto in_force = [this, position = receipt.position](cluster::Receipt result) {
      if (result) record_.note("inforce", 0, {word(position)});
    };
    rules_->cluster().when_in_force(receipt.position, in_force);
  }

  void edit(Word thread) {
    Dice dice = client_.dice(thread);
    const Word period_us = 4'000'000 / client_.number("writes_per_second");
    for (; client_.running(); sleep_us(dice.below(2 * period_us))) {
      std::function<void()> submit, held_back;
      for (Word left = 1 + dice.below(7); left > 0 && has_ids(); --left) {
        auto if_revision = condition(dice, 8);
        Event& event = begin(thread, Call::change, if_revision);
        ++unanswered_;
        const auto done = [this, &event](const ChangeReceipt& receipt) {
          finish(event, receipt);
          --unanswered_;
        };
        submit = [this, done, if_revision, id = next_id_] {
          rules_->submit(change_of(id), done, {.if_revision = if_revision});
        };
        if (client_.planted("reordered") && !held_back && left > 1) {
          held_back = std::move(submit);
          continue;
        }
        submit();
        if (held_back) std::exchange(held_back, nullptr)();
      }
    }
  }

  void load(Word thread) {
    Dice dice = client_.dice(thread);
    for (; client_.running() && has_ids(); sleep_us(dice.below(1000 * client_.number("rest_ms")))) {
      const Call kind = dice.one_in(4) ? Call::rollback : Call::load;
      auto lines = load_of(next_id_ + 1);
      if (client_.planted("dropped-actions")) lines[kSigned].action = lines[kSigned].action.value_or(0);
      auto if_revision = condition(dice, 10);
      Event& event = begin(thread, kind, if_revision);
      const classifier::LoadOptions options{.if_revision = if_revision, .allow_empty = true};
      finish(event, kind == Call::load ? rules_->load(lines, options) : rules_->roll_back(options));
    }
  }

  Client& client_;
  Record& record_;
  Word next_id_;
  std::atomic<Word> stall_ms_{0};
  std::atomic<Word> unanswered_{0};
  std::optional<classifier::RuleClient> rules_;
};

}  // namespace
}  // namespace gracetree::audit

int main(int count, char** arguments) {
  using namespace gracetree::audit;
  Client client(count, arguments);
  const auto config = gracetree::cluster::Config::load(client.text("cluster"));
  const auto index = config.index_of(client.text("member"));
  client.text("role") == "agent" ? run_agent(client, config, index) : Operator(client, config, index).run();
  // The client's heartbeat is still running, so it may not be destroyed.
  std::_Exit(0);
}
