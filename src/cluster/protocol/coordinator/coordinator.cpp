// Standing by, taking over, handing over and stepping down. Timeouts only choose who tries: the store decides
// who is root.
#include "cluster/protocol/coordinator/coordinator.hpp"

#include <random>

#include "cluster/protocol/coordinator/distances.hpp"
#include "cluster/protocol/coordinator/placement.hpp"
#include "cluster/protocol/coordinator/replay.hpp"
#include "cluster/protocol/coordinator/root.hpp"
#include "cluster/protocol/coordinator/vacancy_watch.hpp"
#include "cluster/protocol/coordinator/waiting_room.hpp"

namespace gracetree::protocol {
namespace {

constexpr Duration kLongestTolerance = std::chrono::seconds(32);
/// Nobody can take over from a lone coordinator, so it waits for a store that has not failed.
constexpr Duration kLoneAllowance = std::chrono::seconds(30);
/// A disk is reported again if it has not been found slow for this long.
constexpr Duration kSlowDiskMemory = std::chrono::minutes(1);

class CoordinatorMachine final : public Coordinator {
 public:
  CoordinatorMachine(const Config& config, Address self, std::uint64_t nonce, CoordinatorDriver& driver,
                     Time now)
      : config_(config),
        self_(self),
        nonce_(nonce),
        driver_(driver),
        store_(config_, driver),
        replay_(config_, store_),
        waiting_(config_),
        probing_(config_),
        seekers_(config_),
        sightings_(nonce),
        vacancy_(config_, self, driver),
        successors_(config_, self),
        quiet_since_(now) {}

  bool receive(const Address& from, const Frame& frame, Time now) override {
    Message message;
    try {
      message = from_frame(frame);
    } catch (const Malformed& error) {
      if (is_of_unknown_kind(*frame)) return true;
      driver_.note("ignored a frame from member " + std::to_string(from) + ": " + error.what());
      return false;
    }
    if (auto* lead = std::get_if<Lead>(&message)) {
      if (config_.coordinators.is_one(from) && from != self_) receive_lead(from, std::move(*lead), now);
    } else if (const auto* recall = std::get_if<Recall>(&message)) {
      if (config_.coordinators.is_one(from)) share_sightings(from, *recall, now);
    } else if (const auto* tunnel = std::get_if<Tunnel>(&message)) {
      return !root_ || open(*tunnel, now);
    } else if (root_) {
      root_->receive(from, std::move(message), now);
    } else if (const auto* attach = std::get_if<Attach>(&message)) {
      if (attach->asker != 0) return true;
      const LogPoint start = now - led_at_ > config_.link_timeout ? driver_.checkpoint() : LogPoint{};
      driver_.send(
          from, to_frame(Refuse{.link = attach->link,
                                .reason = Reason::kNotRoot,
                                .redirect = proxy_for(from, now),
                                .start = start,
                                .rest_us = static_cast<std::uint64_t>(crowd_.rest_for(from, now).count())}));
      waiting_.add(from, *attach, now);
      seekers_.note(from, *attach, now);
    } else if (const auto* report = std::get_if<ProgressAck>(&message)) {
      driver_.send(from, to_frame(Dismiss{report->link}));
    } else if (const auto* requests = std::get_if<Requests>(&message)) {
      if (requests->direct && !requests->probes.empty()) probing_.add(from, requests->probes.back(), now);
    }
    return true;
  }

  void arriving(const Address& peer, Time now) override {
    if (root_) root_->arriving(peer, now);
    // On a slow link the root's next Lead waits behind a long frame, whose bytes stand in for it.
    const Duration quiet_for = now - quiet_since_;
    if (leading() || peer != leader_ || led_at_ != quiet_since_ || quiet_for < 3 * config_.heartbeat / 2 ||
        quiet_for >= config_.link_timeout)
      return;
    led_at_ = quiet_since_ = now;
    answer_lead(peer, leader_epoch_, now);
  }

  void unreachable(const Address& peer, Time now) override {
    if (root_) root_->unreachable(peer);
    successors_.note_unreachable(peer);
    if (awaited_ && peer == awaited_->successor) awaited_.reset();
    if (leading()) return;
    if (peer != leader_) {
      if (config_.coordinators.votes(peer)) vacancy_.note_unreachable_standby(peer, now);
      return;
    }
    // The root's process has probably died, so half of the wait can be skipped if no majority says so.
    quiet_since_ = std::min(quiet_since_, now - config_.link_timeout / 2);
    vacancy_.note_unreachable(now);
  }

  Time poll(Time now) override {
    PollClock clock(now);
    follow_coordinators(now);
    store_.allow(driver_.store_allowance() + driver_.allowance(self_), now);
    if (leading()) {
      const bool waits_alone = root_ && config_.coordinators.is_lone() && store_.error().empty();
      const Duration timeout = config_.store_timeout + (waits_alone ? kLoneAllowance : store_.allowance());
      if (clock.due(std::max(store_.answered_at(), claimed_at_) + timeout)) {
        step_down("the store does not answer", now);
        // The standbys began to wait when this root stopped announcing itself, so its own wait is over.
        quiet_since_ -= patience();
      } else if (store_.writing_for(now) > 2 * timeout) {
        step_down("the store does not take writes", now);
      } else if (root_ && root_->outdone_for(now) > tolerance(now) + 2 * driver_.allowance(self_)) {
        outdone_tolerance_ = std::min(2 * tolerance(now), kLongestTolerance);
        outdone_at_ = now;
        step_down("a standby reaches more hosts", now);
      }
    }
    if (summoned_at_ && clock.due(*summoned_at_ + config_.heartbeat)) summoned_at_.reset();
    if (root_ && !store_.error().empty()) leave_a_stopped_store(now);
    if (handing_over_) finish_hand_over(clock);
    if (awaited_ && clock.due(awaited_->until)) awaited_.reset();
    if (loading_) load(clock);
    if (leading()) {
      lead(clock);
    } else {
      stand_by(clock);
    }
    return clock.wake();
  }

  void store_replied(StoreReply reply, Time now) override {
    try {
      const Time seen_before = store_.seen_at();
      const LogStore::News news = store_.receive(std::move(reply), now);
      if (news.head == LogStore::HeadChange::kForeign) {
        if (leading()) step_down("another coordinator has taken over", now);
        observe(seen_before, now);
      } else if (root_) {
        root_->receive(news, now);
      } else if (news.head == LogStore::HeadChange::kWritten) {
        start_loading(now);
      } else if (loading_ && news.values) {
        replay_.receive(*news.values);
      }
    } catch (const Malformed& error) {
      reject_store(error, now);
    }
  }

  void summons_ended(Time /*now*/) override {
    summoned_at_.reset();
    store_.retry_now();
  }

  bool hand_over(Epoch epoch, std::optional<Address> successor, Time now) override {
    if (!root_ || epoch != store_.head().epoch) return false;
    if (!successor) successor = successors_.choose(now);
    if (!successor || !successors_.is_ready(*successor, now)) return false;
    if (!handing_over_) handing_over_ = {*successor, now + config_.heartbeat};
    return true;
  }

  void retire(Time now) override {
    retiring_ = true;
    if (!leading() || handing_over_) return;
    if (const std::optional<Address> successor = successors_.choose(now))
      handing_over_ = {*successor, now + config_.heartbeat};
  }

  [[nodiscard]] bool has_retired() const override { return retiring_ && !handing_over_ && !awaited_; }

  bool fence(Incarnation incarnation, FencedBy by) override {
    if (root_) root_->fence(incarnation, by);
    return root_ != nullptr;
  }

  bool propose(const Record& record) override { return root_ && root_->propose(record); }

  [[nodiscard]] const Ledger* ledger() const override { return root_ ? &root_->committed() : nullptr; }

  void propose(Control control) override {
    if (root_) root_->propose(std::move(control));
  }

  [[nodiscard]] std::optional<bool> has_logged(const LogPoint& point) const override {
    return root_ ? root_->has_logged(point) : std::nullopt;
  }

  [[nodiscard]] std::map<Incarnation, Time> sightings() override {
    if (root_) root_->save_sightings();
    return sightings_.all();
  }

  void note_sighting(Incarnation incarnation, Time time) override { sightings_.note(incarnation, time); }

  [[nodiscard]] ClusterStatus status(Time now) const override {
    ClusterStatus status;
    if (root_) {
      status.root = self_;
      root_->describe(status, now);
    } else if (now - quiet_since_ < config_.unavailable_after && leader_ != self_) {
      status.root = leader_;
    }
    if (!status.root) status.problem = !unusable_.empty() ? unusable_ : store_.error();
    return status;
  }

 private:
  struct HandOver {
    Address successor = 0;
    Time until;             ///< When it stops waiting.
    Duration slow_flush{};  ///< Zero unless this coordinator's disk is the reason.
    bool store_stopped = false;
  };

  [[nodiscard]] bool leading() const { return root_ || loading_; }

  void follow_coordinators(Time now) {
    const bool voted = config_.coordinators.votes(self_);
    if (!config_.follow_coordinators(driver_)) return;
    if (!voted) quiet_since_ = now;
    if (voted && !config_.coordinators.votes(self_) && leading()) retire(now);
  }

  void receive_lead(Address from, Lead lead, Time now) {
    const bool is_current = lead.epoch >= std::max(leader_epoch_, store_.head().epoch);
    if (lead.vacancy) {
      if (leading() || !is_current) return;
      if (lead.vacancy->successor && !vacancy_.has_resigned(lead.epoch)) {
        follow(from, lead.epoch, now);
        slow_disk_ = {lead.epoch, from, lead.vacancy->flush_us};
      }
      vacancy_.receive(from, lead.epoch, *lead.vacancy, now);
    } else if (lead.kind == Lead::Kind::kAnswer) {
      successors_.note_answer(from, lead, now);
      if (!root_) return;
      ask_for_sightings(from, now);
      root_->receive(from, std::move(lead), now);
    } else if (is_current && !vacancy_.has_resigned(lead.epoch)) {
      if (leading()) step_down("another coordinator has taken over", now);
      led_at_ = now;
      awaited_.reset();
      if (lead.kind == Lead::Kind::kSure) {
        follow(from, lead.epoch, now);
        waiting_.clear();
      }
      answer_lead(from, lead.epoch, now);
    }
  }

  /// How long it stays the root while a standby reaches more hosts. That doubles each time, so the seat
  /// cannot flap.
  [[nodiscard]] Duration tolerance(Time now) const {
    return now - outdone_at_ > 4 * kLongestTolerance ? config_.unavailable_after : outdone_tolerance_;
  }

  /// A proxy for a host that may be cut off from the root alone. 0 if there is none, or no root.
  Address proxy_for(Address host, Time now) {
    const Ledger* ledger = driver_.checkpointer_ledger();
    if (ledger == nullptr || now - led_at_ > config_.link_timeout) return 0;
    const auto& members = ledger->members();
    for (std::size_t first = random_(), tried = 0; tried < members.size(); ++tried) {
      const Address address = members[(first + tried) % members.size()].identity.address;
      if (address != host) return address;
    }
    return 0;
  }

  bool open(const Tunnel& tunnel, Time now) try {
    root_->receive(tunnel.child, from_frame(tunnel.frame.bytes), now);
    return true;
  } catch (const Malformed&) {
    return false;
  }

  void answer_lead(Address root, Epoch epoch, Time now) {
    const StoreState state = driver_.store_state();
    Lead answer{epoch, Lead::Kind::kAnswer, seekers_.current(now)};
    answer.can_succeed = state.serving && !retiring_ && unusable_.empty();
    if (const std::optional<FlushTimes>& flushes = state.flushes) {
      answer.flushes = {static_cast<std::uint64_t>(flushes->least.count()),
                        static_cast<std::uint64_t>(flushes->most.count())};
    }
    driver_.send(root, to_frame(std::move(answer)));
  }

  void ask_for_sightings(Address standby, Time now) {
    Time& recalled_at = recalled_at_.try_emplace(standby, kLongAgo).first->second;
    if (now - recalled_at < config_.link_timeout) return;
    recalled_at = now;
    driver_.send(standby, to_frame(Recall{.question = sightings_.ask(now)}));
  }

  void share_sightings(Address peer, const Recall& recall, Time now) {
    const bool learnt = recall.answer && sightings_.learn(peer, *recall.answer, now);
    // A machine that is starved of cores only seems distant.
    if (learnt && driver_.allowance(peer) == Duration(0))
      distances_.note(peer, now - Time(Duration(recall.answer->to.asked_at)), now);
    if (recall.question) {
      if (root_) root_->save_sightings();
      sightings_.compare_clocks(peer, *recall.question, now);
      Recall reply{.answer = sightings_.answer(*recall.question, now)};
      if (!recall.answer) reply.question = sightings_.ask(now);
      driver_.send(peer, to_frame(std::move(reply)));
    } else if (learnt && !leading() && peer == leader_) {
      // The root has had this standby's sightings, and has left out those of departed members.
      sightings_.forget_if([&](Incarnation each) { return !recall.answer->ages_ms.contains(each); });
    }
  }

  void follow(Address leader, Epoch epoch, Time now) {
    leader_ = leader;
    leader_epoch_ = epoch;
    quiet_since_ = now;
    awaits_claimant_ = false;
    vacancy_.note_root(leader, epoch);
  }

  /// The head has changed. That is a sign of life, unless it may date from before the silence, or comes from
  /// a root that no standby answers.
  void observe(Time seen_before, Time now) {
    const Head& head = store_.head();
    if (head.epoch == Epoch{}) return;
    const bool first_sight = seen_before == kLongAgo;
    if (vacancy_.vacant() && head.epoch <= leader_epoch_) return;  // That root's last write has landed.
    if (head.owner == self_) {
      // An earlier life or epoch of this coordinator, which is known to be over.
      leader_ = self_;
      leader_epoch_ = head.epoch;
      // Nobody took over while this coordinator was away, so it need not let the others try first.
      if (first_sight && head.nonce != nonce_) quiet_since_ = std::min(quiet_since_, now - patience());
    } else if (first_sight && !leader_) {
      // The head may be of any age, and no root has been heard since this coordinator started.
      follow(head.owner, head.epoch, quiet_since_);
    } else if (head.epoch != leader_epoch_ || (head.sure && seen_before > quiet_since_)) {
      const bool is_claim = head.epoch != leader_epoch_;
      follow(head.owner, head.epoch, now);
      awaits_claimant_ = is_claim;
    }
  }

  /// Between one standby's try and the next one's.
  [[nodiscard]] Duration turn() const { return 3 * config_.heartbeat / 2; }

  /// Standbys try one after another, starting with the one after the last root.
  [[nodiscard]] Duration patience() const {
    if (config_.coordinators.is_lone()) return unusable_.empty() ? Duration(0) : config_.link_timeout;
    const std::vector<Address> order = config_.coordinators.round_from(leader_ ? *leader_ + 1 : 0);
    const auto rank = std::ranges::find(order, self_) - order.begin();
    // A slow store may tell the others of a claim long before it tells the claimant.
    return config_.link_timeout + turn() * rank + driver_.allowance(leader_.value_or(self_)) +
           (awaits_claimant_ ? store_.allowance() : Duration(0));
  }

  void summon(Summons how, PollClock& clock) {
    summoned_at_ = clock.now();
    clock.wake_by(clock.now() + config_.heartbeat);
    driver_.summon_store_leader(how);
  }

  /// The store's leader comes first, since a claim that is sent during its change may be lost.
  void fill_vacancy(const VacancyWatch::Vacant& vacant, PollClock& clock) {
    const Duration wait = (turn() + store_.allowance() + driver_.allowance(self_)) * vacant.rank;
    const bool has_turn = clock.due(vacant.since + std::min(wait, patience()));
    if (has_turn && std::exchange(summoned_for_, vacant.since) != vacant.since &&
        driver_.store_state().serving)
      summon(vacant.summons, clock);
    if (summoned_at_) return;
    if (has_turn && !store_.writing() && store_.seen_at() >= vacant.since)
      store_.claim(self_, nonce_, clock.now());
    store_.poll(clock, config_.heartbeat, false);
  }

  void stand_by(PollClock& clock) {
    if (retiring_ || !config_.coordinators.votes(self_)) return;
    if (const auto& vacant = vacancy_.vacant()) return fill_vacancy(*vacant, clock);
    const Duration doubt_after = 2 * config_.heartbeat + driver_.allowance(leader_.value_or(self_)) / 2;
    if (!config_.coordinators.is_lone() && !clock.due(quiet_since_ + doubt_after)) return;
    const bool head_is_fresh = store_.seen_at() >= quiet_since_;
    if (!store_.writing() && head_is_fresh && clock.due(quiet_since_ + patience())) {
      store_.claim(self_, nonce_, clock.now());
    }
    store_.poll(clock, config_.heartbeat, false);
  }

  void start_loading(Time now) {
    claimed_at_ = now;
    loading_ = true;
    vacancy_.note_root(self_, store_.head().epoch);
    replay_.start(driver_.checkpointer_ledger());
  }

  void reject_store(const Malformed& error, Time now) {
    const std::string problem = std::string("the store's content cannot be used: ") + error.what();
    if (leading()) step_down(problem, now);
    if (problem != unusable_) driver_.note(problem);
    unusable_ = problem;
    quiet_since_ = now;
    replay_.forget();
  }

  void load(PollClock& clock) {
    try {
      if (std::optional<Replay::Result> result = replay_.poll(clock))
        become_root(std::move(*result), clock.now());
    } catch (const Malformed& error) {
      reject_store(error, clock.now());
    }
  }

  void become_root(Replay::Result replayed, Time now) {
    ensure(!root_, "a root resigns before its coordinator takes over again");
    const Head& head = store_.head();
    root_ =
        std::make_unique<Root>(config_, driver_, store_, std::move(replayed.ledger), std::move(replayed.log),
                               sightings_, now - led_at_ < config_.unavailable_after, now);
    loading_ = false;
    unusable_.clear();
    driver_.note("became the root in epoch " + std::to_string(head.epoch.value) + " at position " +
                 std::to_string(head.point.position.value));
    slow_disks_reported_.clear();
    if (slow_disk_.flush_us != 0 && slow_disk_.epoch.next() == head.epoch)
      report_slow_disk(slow_disk_.coordinator, Duration(slow_disk_.flush_us & UINT32_MAX), now);
    waiting_.call(now, [&](Address from, const Attach& attach) { root_->receive(from, attach, now); });
    probing_.call(now, [&](Address from, const Probe& probe) {
      root_->receive(from, Requests{.probes = {probe}, .direct = true}, now);
    });
  }

  void lead(PollClock& clock) {
    const Time now = clock.now();
    if (root_) {
      if (!store_.writing() && !handing_over_) {
        if (const std::optional<Summons> how = leader_watch_.take_turn(now)) summon(*how, clock);
      }
      root_->hold_writes(handing_over_ || summoned_at_);
      root_->poll(clock);
    }
    store_.poll(clock, root_ && root_->any_missing() ? config_.heartbeat : 2 * config_.heartbeat, true);
    if (config_.coordinators.all().size() == 1 || !clock.every(announced_at_, config_.heartbeat)) return;
    const StoreState state = driver_.store_state();
    if (root_ && !handing_over_) review_placement(state, clock);
    const bool confirmed =
        now - std::max(store_.answered_at(), claimed_at_) < config_.link_timeout + store_.allowance();
    // A root whose disk keeps the store from confirming it needs the standbys' answers in order to hand over.
    if (!confirmed && !is_slow(state.flushes)) return;
    const bool sure = confirmed && (!root_ || root_->connected(now));
    const Frame frame = to_frame(Lead{store_.head().epoch, sure ? Lead::Kind::kSure : Lead::Kind::kUnsure});
    for (const Address other : config_.coordinators.all()) {
      if (other != self_) driver_.send(other, frame);
    }
  }

  void review_placement(const StoreState& state, PollClock& clock) {
    const Time now = clock.now();
    leave_a_stopped_store(now);
    if (handing_over_) return clock.wake_by(now + Duration(1));
    std::optional<Summons> wanted;
    if (store_.allowance() == Duration(0) && store_.error().empty()) wanted = Summons::kByTransfer;
    const auto slow_disks =
        state.flushes ? successors_.slow_disks(*state.flushes, now) : std::vector<Successors::SlowDisk>();
    for (const auto& [coordinator, flush, quick_standby] : slow_disks) {
      // A machine that is starved of cores times its flushes wrongly.
      if (driver_.allowance(coordinator) > Duration(0)) continue;
      if (coordinator == self_) {
        handing_over_ = {quick_standby, now, flush};
        return clock.wake_by(now + Duration(1));
      }
      report_slow_disk(coordinator, flush, now);
      wanted = Summons::kByElection;  // The leader may be the one with that disk.
    }
    leader_watch_.note(state.is_apart ? wanted : std::nullopt, now);
    // The leader is summoned between two commits, so those must not overlap until it has come.
    root_->set_distance(state.is_apart ? Duration(0) : distances_.to_majority(config_, now));
  }

  void report_slow_disk(Address coordinator, Duration flush, Time now) {
    Time& seen_at = slow_disks_reported_.try_emplace(coordinator, kLongAgo).first->second;
    if (now - std::exchange(seen_at, now) < kSlowDiskMemory) return;
    const std::string name = driver_.name_of(coordinator);
    driver_.alert({"slow-disk",
                   name,
                   {},
                   name,
                   "its disk takes " + std::to_string(flush.count() / 1000) +
                       " ms to flush, far longer than the others'; repair or replace it"});
  }

  /// Its member of the store takes most of a second to restart, and the others can go on without it.
  void leave_a_stopped_store(Time now) {
    const std::optional<Address> successor = successors_.choose(now);
    if (successor && driver_.store_state().has_stopped)
      handing_over_ = {.successor = *successor, .until = now, .store_stopped = true};
  }

  /// The last batch goes down the tree before the children are dismissed, unless its commit takes too long.
  void finish_hand_over(PollClock& clock) {
    if (store_.writing() && !clock.due(handing_over_->until)) return;
    const HandOver begun = *handing_over_;
    const Vacancy vacancy{begun.successor, static_cast<std::uint64_t>(begun.slow_flush.count()),
                          begun.store_stopped};
    const Frame frame =
        to_frame(Lead{.epoch = store_.head().epoch, .kind = Lead::Kind::kAnswer, .vacancy = vacancy});
    for (const Address other : config_.coordinators.all()) {
      if (other != self_) driver_.send(other, frame);
    }
    step_down("it has handed over to " + driver_.name_of(begun.successor) +
                  (vacancy.flush_us != 0 ? ", since its own disk is slow" : "") +
                  (vacancy.store_stopped ? ", since its own etcd has stopped" : ""),
              clock.now());
    // The successor needs this machine's member of the store until it has the store's leader.
    awaited_ = {begun.successor, clock.now() + config_.link_timeout};
  }

  void step_down(const std::string& why, Time now) {
    driver_.note("no longer the root: " + why + (store_.error().empty() ? "" : " (" + store_.error() + ")"));
    if (root_) root_->resign();
    root_.reset();
    loading_ = false;
    handing_over_.reset();
    leader_watch_.note(std::nullopt, now);
    store_.abandon();
    follow(self_, leader_epoch_, now);
  }

  Config config_;  ///< Only its coordinators change.
  const Address self_;
  const std::uint64_t nonce_;
  CoordinatorDriver& driver_;
  LogStore store_;
  Replay replay_;
  bool loading_ = false;  ///< It has claimed the head, and is replaying the log.
  std::unique_ptr<Root> root_;
  WaitingRoom<Attach> waiting_;
  WaitingRoom<Probe> probing_;
  Seekers seekers_;
  Crowd crowd_;
  std::minstd_rand random_{self_ + 1};
  Sightings sightings_;
  std::map<Address, Time> recalled_at_;  ///< When it last asked each standby for its sightings.
  std::string unusable_;

  VacancyWatch vacancy_;
  Successors successors_;
  Distances distances_;
  LeaderWatch leader_watch_;
  std::optional<HandOver> handing_over_;  ///< It is finishing its commit.
  std::optional<HandOver> awaited_;       ///< It has resigned, and has yet to hear a new root.
  bool retiring_ = false;
  std::map<Address, Time> slow_disks_reported_;  ///< When this root last found each one slow.
  std::optional<Time> summoned_at_;              ///< While the store's leader is on its way here.
  Time summoned_for_ = kLongAgo;                 ///< The last vacancy for which it was summoned.
  struct {
    Epoch epoch;
    Address coordinator = 0;
    std::uint64_t flush_us = 0;
  } slow_disk_;  ///< From the last resignation.

  std::optional<Address> leader_;
  Epoch leader_epoch_;
  Time quiet_since_;              ///< The last sign of a root's life.
  Time led_at_ = kLongAgo;        ///< The last word from another root.
  bool awaits_claimant_ = false;  ///< The store has shown a new root, which has yet to announce itself.
  Time claimed_at_ = kLongAgo;
  Time announced_at_ = kLongAgo;
  Time outdone_at_ = kLongAgo;  ///< When it last gave way to a standby that reached more hosts.
  Duration outdone_tolerance_{};
};

}  // namespace

std::unique_ptr<Coordinator> Coordinator::create(const Config& config, Address self, std::uint64_t nonce,
                                                 CoordinatorDriver& driver, Time now) {
  config.validate();
  if (!config.coordinators.is_one(self)) throw std::invalid_argument("that address is not a coordinator's");
  return std::make_unique<CoordinatorMachine>(config, self, nonce, driver, now);
}

}  // namespace gracetree::protocol
