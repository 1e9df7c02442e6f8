#include "harness/sim/loads.hpp"

#include <cstring>

#include "cluster/protocol/flow/load_turns.hpp"
#include "harness/sim/machine.hpp"

namespace gracetree::sim {

void Loads::begin() {
  if (own_) return;
  const std::uint64_t id = world_.events.draw() | 1;
  own_ = Stage{.load = {id}, .file = {.bytes = 1000}, .header = {"header " + std::to_string(id)}};
  std::memcpy(own_->file.digest.data(), &id, sizeof id);
  files_.insert(own_->file);
  loader_ = Loader::kRunning;
  confirmed_ = {};
}

void Loads::signal_loader(Loader state) {
  if (!own_ || loader_ == Loader::kDying) return;
  loader_ = state;
  if (state == Loader::kDying) world_.oracle.loader_killed(own_->load);
}

void Loads::kill_loader() {
  signal_loader(Loader::kDying);
  own_.reset();
}

void Loads::agent_died() {
  own_.reset();
  fetched_at_.clear();
  built_at_.clear();
}

bool Loads::fetch(const FileId& file) {
  if (has(file)) return true;
  bool offered = false;
  for (Address other = 0; other < world_.size() && !offered; ++other) {
    Machine& peer = world_.machine(other);
    offered = peer.loads().has(file) && world_.machine(self_).reaches(peer);
  }
  if (!offered || world_.machine(self_).disk_full) return false;
  if (world_.now() < fetched_at_.try_emplace(file, world_.now() + fetch_time).first->second) return false;
  fetched_at_.erase(file);
  files_.insert(file);
  if (is_checkpointer()) world_.oracle.file_flushed(file, self_);
  return true;
}

bool Loads::build(const Stage& stage) {
  return fetch(stage.file) &&
         world_.now() >= built_at_.try_emplace(stage.load, world_.now() + build_time).first->second;
}

bool Loads::can_switch(const Stage& stage) { return build(stage); }

void Loads::poll_own(Host& host, const FileLedger& ledger, Incarnation incarnation, Session session) {
  if (const LoadEnd* end = ledger.end_of(own_->load)) {
    world_.oracle.told_load_ended(own_->load, end->switched_at);
    endings.push_back(end->switched_at != Position{} ? "switched" : end->cause);
    own_.reset();
  } else if (!ledger.staged()) {
    own_->origin = incarnation;
    own_->session = session;
    own_->loads_before = ledger.loads_ended();
    host.request(*own_);
  } else if (ledger.staged()->load != own_->load) {
    host.request(protocol::LoadTurns::place_for(own_->load, incarnation, session));
  }
}

void Loads::poll(Host& host, Incarnation incarnation, Session session) {
  if (host.ledger() == nullptr) return;
  const FileLedger& ledger = host.ledger()->files();
  if (own_) poll_own(host, ledger, incarnation, session);
  Readiness readiness;
  if (const std::optional<Stage>& stage = ledger.staged()) {
    readiness = {.number = stage->loads_before + 1};
    if (own_ && own_->load == stage->load) {
      if (loader_ == Loader::kRunning && !lags) confirmed_ = host.ledger()->last_record();
      readiness.loader = loader_ == Loader::kPaused ? LoaderState::kLate : LoaderState::kAnswering;
      readiness.confirmed = confirmed_;
    }
    if (short_of_room) readiness.failure = world_.machine(self_).name() + " is short of room";
    readiness.ready = !short_of_room && build(*stage) ? 1 : 0;
    if (is_checkpointer()) readiness.built = readiness.ready;
    readiness.arriving = arriving;
    readiness.second_hand = arriving && second_hand;
    readiness.needed_bytes = needed_bytes;
  }
  host.set_readiness(std::move(readiness));

  // Only coordinators are relied on, so a host keeps nothing but the staged file and its own.
  const std::vector<FileId> pins = ledger.pins();
  if (is_checkpointer()) {
    for (const auto& [position, file] : ledger.switches()) fetch(file);
  }
  const bool in_step = world_.machine(self_).replica().point == host.ledger()->point();
  std::erase_if(files_, [&](const FileId& file) {
    const bool pinned = is_checkpointer() ? std::count(pins.begin(), pins.end(), file) > 0
                                          : ledger.staged() && ledger.staged()->file == file;
    return in_step && !pinned && !(own_ && own_->file == file);
  });
}

}  // namespace gracetree::sim
