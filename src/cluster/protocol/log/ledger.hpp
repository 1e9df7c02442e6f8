// What the log says about the cluster itself: members, pending frees and handlers, files, and clients'
// records.
//
// It is a pure function of the log, so every host and root that has applied a batch has the same one.
// - A slot is reused only after its member's removal, and a member claims only positions before its own
//   removal. So an old claim for a slot is below the join of the slot's next member, and says nothing of it.
// - A handler's owner changes only when that owner is removed, or a later session replaces it.
// - Any root may have started from an older copy of the log. So a handler that was pending when a root began
//   may have run.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/log/file_ledger.hpp"
#include "cluster/protocol/log/seating.hpp"

namespace gracetree::protocol {

struct PendingHandler {
  std::uint32_t kind = 0;
  Blob payload;
  Incarnation owner;  ///< None while no member runs the kind.
  bool maybe_ran = false;
  /// The hash of its batch, which tells it from a lost log's handler at the same position. Before format 4 it
  /// is 0, since a destination may have stored the position alone.
  std::uint64_t history = 0;

  static void fields(auto& self, auto& visit) {
    visit(self.kind, self.payload, self.owner, self.maybe_ran);
    if (visit.version() >= 4) visit(self.history);
  }
};

class Ledger {
 public:
  /// The batch must follow point().
  void apply(const Batch& batch);
  /// Whether a control would change anything. One that would not is ignored.
  [[nodiscard]] bool accepts(const Control& control) const;

  [[nodiscard]] const LogPoint& point() const { return point_; }
  [[nodiscard]] const LogPoint& trimmed() const { return trimmed_; }
  [[nodiscard]] Position freed_through() const { return freed_through_; }
  [[nodiscard]] Position healthy_through() const { return std::max(freed_through_, healthy_through_); }
  [[nodiscard]] Position reclaimed_through() const { return std::max(freed_through_, reclaimed_by_host_); }
  /// The furthest that reclaimed_through() has been while it was ahead of freed_through().
  [[nodiscard]] Position reclaimed_by_host() const { return reclaimed_by_host_; }
  [[nodiscard]] FeatureLevel feature_level() const { return feature_level_; }
  [[nodiscard]] const Settings& settings() const { return settings_; }
  /// The same, with the cap on retired bytes lowered to a quarter of the smallest heap.
  [[nodiscard]] Settings effective_settings() const;
  /// How many times they have been set.
  [[nodiscard]] std::uint64_t sets() const { return sets_; }
  /// The members that are named as behind or slow.
  [[nodiscard]] const std::map<Incarnation, Standing>& standings() const { return standings_; }
  [[nodiscard]] Standing standing(Incarnation incarnation) const;
  [[nodiscard]] Position standings_changed_at() const { return standings_changed_at_; }
  /// The last record, after which only control parts follow.
  [[nodiscard]] Position last_record() const { return last_record_; }
  [[nodiscard]] std::uint64_t records() const { return records_; }
  [[nodiscard]] Load load() const {
    return {point_.offset - trimmed_.offset, retired_bytes_, handler_bytes_};
  }
  /// What writers are admitted by: load(), and the loaded files that count as log.
  [[nodiscard]] Load load_with_files(const Config& config, bool emergency = false) const {
    // A Switch makes the file before it count at once. That must not take the emergencies' part.
    if (emergency && point_.offset - switched_by_ < config.log_limit - usable(config.log_limit, false))
      return load();
    return load() + Load{.log = files_.counted_as_log(reclaimed_through(), config.log_limit)};
  }
  [[nodiscard]] const std::map<Position, PendingHandler>& handlers() const { return handlers_; }
  [[nodiscard]] const ClientTable& clients() const { return clients_; }
  [[nodiscard]] const FileLedger& files() const { return files_; }
  /// The latest few.
  [[nodiscard]] const std::deque<Breach>& breaches() const { return breaches_; }
  /// Hosts that the fencing program has switched off, and that have not joined since.
  [[nodiscard]] const std::vector<std::string>& powered_off() const { return powered_off_; }

  /// None until a Join has named it.
  [[nodiscard]] const std::optional<std::string>& application() const { return application_; }
  [[nodiscard]] Lineage lineage() const {
    return application_ ? std::max(lineage_, kEarlierLineage) : Lineage{};
  }
  [[nodiscard]] bool admits(const std::string& application) const {
    return !application_ || *application_ == application;
  }
  /// Of the last batch. None in a log that only format 1 has written.
  [[nodiscard]] History history() const { return stretches_.empty() ? History{} : stretches_.back().history; }
  /// Whether this log is known to extend one that ended at `position` while its history() was `history`.
  /// False if those records were lost, are not applied yet, or are forgotten.
  [[nodiscard]] bool includes(History history, Position position) const;
  /// Whether `position` lies before the last 256 roots, so that includes() cannot tell whose it is.
  [[nodiscard]] bool has_forgotten_root_of(Position position) const;

  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] const Seating& seating() const { return seating_; }
  /// Within each site, nearest the root first.
  [[nodiscard]] const std::vector<Member>& members() const { return seating_.members(); }
  [[nodiscard]] const MemberSet& slots() const { return seating_.slots(); }
  /// The last batch that changed the members or their tree.
  [[nodiscard]] Position members_changed_at() const { return members_changed_at_; }
  [[nodiscard]] const Member* find(Incarnation incarnation) const { return seating_.find(incarnation); }
  [[nodiscard]] const Member& in_slot(MemberBit slot) const { return seating_.in_slot(slot); }
  /// Nearest first, without the root.
  [[nodiscard]] std::vector<const Member*> ancestors(const Member& member, const Config& config) const;
  [[nodiscard]] std::vector<const Member*> backups(const Member& member, const Config& config) const;
  [[nodiscard]] std::vector<Identity> namesakes(std::string_view name, Incarnation except) const {
    return seating_.namesakes(name, except);
  }
  /// Of the members and the coordinators. Zero if none has told its heap.
  [[nodiscard]] std::uint64_t smallest_heap() const;
  [[nodiscard]] std::optional<Departure> departure(Incarnation incarnation) const;
  /// departure() knows of every one after this.
  [[nodiscard]] Position departures_forgotten() const { return departures_forgotten_; }

  static void fields(auto& self, auto& visit) {
    visit(self.point_, self.trimmed_, self.freed_through_, self.last_record_, self.records_,
          Seating::stored(self.seating_), self.members_changed_at_, self.fenced_, self.departed_,
          self.departures_forgotten_, self.retired_, self.handlers_);
    if constexpr (std::is_same_v<decltype(visit), Decoder&>) {
      if (visit.version() == 1) return self.clients_.skip_format1(visit, self.point_.position);
    }
    visit(self.clients_, self.files_, self.application_, self.stretches_, self.breaches_);
    if (visit.version() >= 3) visit(self.powered_off_);
    if (visit.version() >= 4) {
      visit(self.lineage_, self.roster_, self.settings_, self.sets_, self.standings_,
            self.standings_changed_at_, self.healthy_through_, self.reclaimed_by_host_);
    }
    visit_vital(visit, self.feature_level_, Seating::stored_routes(self.seating_));
  }
  void after_decode();

 private:
  /// The shape of the member's site, and how many sites hang from the root.
  [[nodiscard]] std::pair<TreeShape, std::size_t> layout(const Member& member, const Config& config) const;
  struct Departed {
    Remove removal;
    Position at;

    static void fields(auto& self, auto& visit) { visit(self.removal, self.at); }
  };
  struct Retired {
    Position through;
    std::uint64_t bytes = 0;

    static void fields(auto& self, auto& visit) { visit(self.through, self.bytes); }
  };

  struct Stretch {
    History history;
    Position after;  ///< Where the log ended before it.

    static void fields(auto& self, auto& visit) { visit(self.history, self.after); }
  };

  [[nodiscard]] bool changes(const Join& join) const;
  [[nodiscard]] bool changes(const Remove& remove) const;
  [[nodiscard]] bool changes(const Handled& handled) const;
  [[nodiscard]] bool changes(const Trim& trim) const;
  [[nodiscard]] bool changes(const Begin& begin) const { return begin.history != history(); }
  [[nodiscard]] bool changes(const Abort& abort) const;
  [[nodiscard]] bool changes(const Stage& stage) const;
  [[nodiscard]] bool changes(const Publish& publish) const;
  [[nodiscard]] bool changes(const Breach& breach) const;
  [[nodiscard]] bool changes(const Cloned& cloned) const;
  [[nodiscard]] bool changes(const Withdraw& withdraw) const;
  [[nodiscard]] bool changes(const Enlist& enlist) const { return roster_.accepts(enlist); }
  [[nodiscard]] bool changes(const SkipIds& skip) const { return roster_.accepts(skip); }
  [[nodiscard]] bool changes(const Readdress& change) const {
    return feature_level_ >= FeatureLevel::k0_8 && roster_.accepts(change);
  }
  [[nodiscard]] bool changes(const Relist& change) const {
    return feature_level_ >= FeatureLevel::k0_8 && roster_.accepts(change);
  }
  [[nodiscard]] bool changes(const Routes& routes) const {
    return feature_level_ >= FeatureLevel::k0_8 && routes.sites != seating_.routes() && routes.form_a_tree();
  }
  [[nodiscard]] bool changes(const Unlist& unlist) const;
  [[nodiscard]] bool changes(const Resize& resize) const { return roster_.accepts(resize); }
  [[nodiscard]] bool changes(const Set& set) const { return set.sets_before == sets_; }
  /// A staged file is switched to at the level at which it was built.
  [[nodiscard]] bool changes(const Raise& raise) const {
    return raise.level > feature_level_ && raise.members_at == members_changed_at_ && !files_.staged();
  }
  [[nodiscard]] bool changes(const Standing& next) const {
    return find(next.incarnation) != nullptr && standing(next.incarnation) != next;
  }

  void release(Position through);
  void forget_departures();
  void add_run(const Run& run, Position position, std::uint64_t history);
  void add_handler(const LoggedRecord& record, std::uint64_t history);
  void end_session(Incarnation incarnation);
  void retire(std::uint64_t bytes);
  void enact(const Join& join);
  void enact(const Remove& remove);
  void enact(const Handled& handled);
  void enact(const Trim& trim);
  void enact(const Begin& begin);
  void enact(const Breach& breach);
  void enact(const Cloned& cloned) { seating_.at(cloned.incarnation).cloned = true; }
  void enact(const Withdraw& withdraw);
  void enact(const Set& set);
  void enact(const Standing& next);
  void enact(const Raise& raise) { feature_level_ = raise.level; }
  void enact(const Abort& abort) { files_.abort(abort.cause); }
  void enact(const Stage& stage) { files_.stage(stage); }
  void enact(const Publish& publish) { files_.publish(publish.checkpoint); }
  void enact(const Enlist& enlist);
  void enact(const SkipIds& skip) { roster_.skip(skip); }
  void enact(const Readdress& change) { roster_.readdress(change, point_.position); }
  void enact(const Relist& change) { roster_.relist(change.list); }
  void enact(const Unlist& unlist);
  void enact(const Routes& routes);
  void enact(const Resize& resize) { roster_.resize(resize); }
  [[nodiscard]] Incarnation choose_owner(std::uint32_t kind, Incarnation preferred) const;
  void reassign_handlers(Incarnation lost);

  LogPoint point_;
  LogPoint trimmed_;
  Position freed_through_;
  Position last_record_;
  std::uint64_t records_ = 0;
  Roster roster_;
  Seating seating_;
  Position members_changed_at_;
  std::vector<Incarnation> fenced_;  ///< Kept for good.
  std::deque<Departed> departed_;    ///< The most recent of the others.
  Position departures_forgotten_;    ///< A Join that has not seen this far might be a ghost's.
  std::deque<Retired> retired_;
  std::map<Position, PendingHandler> handlers_;
  ClientTable clients_;
  FileLedger files_;
  std::deque<Breach> breaches_;
  std::vector<std::string> powered_off_;
  std::optional<std::string> application_;
  Lineage lineage_;
  std::deque<Stretch> stretches_;  ///< The most recent.
  Settings settings_;
  std::uint64_t sets_ = 0;
  std::map<Incarnation, Standing> standings_;
  Position standings_changed_at_;
  Position healthy_through_;
  Position reclaimed_by_host_;
  FeatureLevel feature_level_{};

  Position before_;  ///< Where the log ended before the batch that is being applied.

  std::uint64_t switched_by_ = 0;  ///< No Switch lies after this offset. It is not stored.

  // Derived from the above.
  std::uint64_t retired_bytes_ = 0;
  std::uint64_t handler_bytes_ = 0;
};

}  // namespace gracetree::protocol
