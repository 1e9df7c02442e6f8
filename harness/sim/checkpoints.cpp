// A simulated machine's checkpoints: a coordinator writes and copies them as the real policy says, and any
// machine restores one. A disk holds only the newest.
#include <cstring>

#include "harness/sim/machine.hpp"

namespace gracetree::sim {
namespace {

CheckpointFile file_of(const Replica& replica) {
  CheckpointFile checkpoint{replica.point, {.bytes = 1000}};
  std::memcpy(checkpoint.file.digest.data(), &replica.point.hash, sizeof replica.point.hash);
  return checkpoint;
}

}  // namespace

CheckpointerNews Machine::checkpointer_news() const {
  const Ledger* ledger = host_->ledger();
  const bool whole = !replica_.half_restored;
  return {
      .follows = ledger != nullptr && whole && host_->status().problem.empty(),
      .is_root = cluster_status().is_root,
      .writing = checkpointer_->writing,
      .resting = checkpointer_->policy.resting(clock()),
      .newest = disk_.checkpoint.point.batches > 0 ? std::optional(file_of(disk_.checkpoint)) : std::nullopt};
}

void Machine::keep_checkpoint(const Replica& replica) {
  if (disk_full || replica.point.batches <= disk_.checkpoint.point.batches) return;
  old_disk_.checkpoint = std::exchange(disk_.checkpoint, replica);
  world_.oracle.checkpoint_flushed(replica.point, address_);
}

void Machine::tick_checkpointer() {
  Checkpointer& checkpointer = *checkpointer_;
  const CheckpointerNews own = checkpointer_news();
  for (const Address other : world_.setup.config.coordinators.all()) {
    Machine& peer = world_.machine(other);
    if (reaches(peer)) peer.checkpointer_->policy.heard(address_, own, peer.clock());
  }
  if (own.newest && (checkpointer.listed.empty() || checkpointer.listed.back() != own.newest)) {
    checkpointer.listed.push_back(*own.newest);
    if (checkpointer.listed.size() > 2) checkpointer.listed.erase(checkpointer.listed.begin());
  }
  host_->set_stored_files(
      {loads_.flushed(), own.follows ? checkpointer.listed : std::vector<CheckpointFile>{}});
  if (!own.follows || checkpointer.writing || checkpointer.policy.awaits_copy(*host_->ledger(), clock()))
    return;

  const Duration cost = world_.events.between(1ms, 100ms);
  if (const auto copy = checkpointer.policy.to_copy(own, *host_->ledger(), clock())) {
    checkpointer.policy.copy_began(*copy, clock());
    later(cost, [this, wanted = copy->checkpoint, found = find_checkpoint(copy->checkpoint.point.position)] {
      if (found) keep_checkpoint(*found);
      checkpointer_->policy.copy_ended(wanted.file, !found || disk_full, clock());
    });
  } else if (checkpointer.policy.should_write(own, *host_->ledger(), replica_.point, clock())) {
    checkpointer.writing = true;
    later(cost, [this, cost, snapshot = replica_] {
      checkpointer_->writing = false;
      keep_checkpoint(snapshot);
      checkpointer_->policy.wrote(cost, clock());
    });
  }
}

std::optional<Replica> Machine::find_checkpoint(Position at_least) const {
  std::optional<Replica> found;
  for (const Address source : world_.setup.config.coordinators.all()) {
    const Machine& peer = world_.machine(source);
    if (reaches(peer) && peer.disk_.checkpoint.point.batches > 0 &&
        peer.disk_.checkpoint.point.position >= (found ? found->point.position : at_least))
      found = peer.disk_.checkpoint;
  }
  return found;
}

// As the agent does, it first waits for its readers. It then takes the oldest checkpoint that it may.
void Machine::advance_readers(Position at_least) {
  if (stalled_ && reading_) return later(10ms, [this, at_least] { advance_readers(at_least); });
  std::optional<Replica> found;
  for (const Address source : world_.setup.config.coordinators.all()) {
    Machine& peer = world_.machine(source);
    if (!reaches(peer)) continue;
    for (const Replica& each : {peer.disk_.checkpoint, peer.old_disk_.checkpoint}) {
      if (each.point.batches > 0 && each.point.position >= at_least &&
          (!found || each.point.batches < found->point.batches))
        found = each;
    }
    if (!found) peer.checkpointer_->policy.note_need(at_least);
  }
  later(found ? world_.setup.restore_time : 10ms, [this, found] {
    if (!found) return host_->restored(std::nullopt);
    world_.trace(name_, "moves its readers to a checkpoint");
    expect(found->point.position >= replica_.point.position, "a table went back under its readers");
    ++restores;
    replica_ = *found;
    delivered_ = replica_.point;
    held_.clear();
    held_bytes_ = 0;
    world_.oracle.check_replica(replica_.point, replica_.digest);
    host_->restored(replica_.point);
    start_grace_period();
  });
}

void Machine::fetch_checkpoint(Position at_least) {
  expect(!reading_ || world_.oracle.may_pass_other_hosts(Position{1}),
         "a replica was replaced under its readers");
  expect(delivered_ == replica_.point, "a restore was asked for while batches waited");
  if (reading_) return advance_readers(at_least);
  const std::optional<Replica> found = find_checkpoint(at_least);
  replica_.half_restored |= found.has_value();
  for (Address source = 0; !found && source < world_.setup.config.coordinators.founders(); ++source) {
    Machine& peer = world_.machine(source);
    if (reaches(peer)) peer.checkpointer_->policy.note_need(std::max(at_least, Position{1}));
  }
  later(found ? world_.setup.restore_time : 10ms, [this, found] {
    if (found) {
      world_.trace(name_, "restores a checkpoint");
      ++restores;
      replica_ = *found;
      delivered_ = replica_.point;
      world_.oracle.check_replica(replica_.point, replica_.digest);
      if (is_coordinator()) keep_checkpoint(replica_);
    }
    host_->restored(found ? std::optional(found->point) : std::nullopt);
  });
}

}  // namespace gracetree::sim
