// A coordinator's duty to its disk: it holds every file that the log pins, has checkpoints written or copied
// as protocol::CheckpointPolicy says, and tells the root what it has flushed.
//
// - It lists a file only while all of it is flushed and no chunk has failed since.
// - It lists only a checkpoint that is complete (inventory.hpp), so the log keeps a switch until a
//   majority holds the state from before it.
// - It lets no file from before its start be removed until it knows what the stored log and its own
//   checkpoints pin. A later file may go once no ledger from then on pins it.
#pragma once

#include "cluster/agent/checkpoints/inventory.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class Checkpointer {
 public:
  Checkpointer(Context& context, ResumeState& resume, MemberFiles& files, Applier& applier);
  ~Checkpointer() { stop_.raise(); }

  /// Pins and fetches what the log says, and reports what has been flushed. `host` is null until it starts.
  void poll(protocol::Host* host);
  /// To be called a few times a second.
  void tick(protocol::Host* host);
  /// To be called before each poll of the host. Takes a checkpoint's next step without waiting for a tick.
  void hurry(protocol::Host& host, const protocol::Ledger& ledger);

  [[nodiscard]] const Inventory& inventory() const { return inventory_; }
  /// Whether the disk has lacked nothing at some time since this agent started. A later load is on enough
  /// other disks for as long as this one lacks it.
  [[nodiscard]] bool has_caught_up() const { return caught_up_ || inventory_.lack().empty(); }

 private:
  /// Whether the checkpoints on the disk are of the log: see abandoned_log.hpp.
  bool is_disk_known();
  [[nodiscard]] protocol::CheckpointerNews news() const;
  CheckpointerState state(protocol::Position needed, std::span<const Part> parts);
  void collect();
  void ask_others();
  void hear(MemberIndex other, const protocol::CheckpointerNews& news);
  void tell_others();
  void note_available(const std::optional<CheckpointFile>& checkpoint);
  void start_work(const protocol::Ledger& ledger);
  void copy(const protocol::CheckpointPolicy::Copy& copy);

  Context& context_;
  MemberFiles& files_;
  Applier& applier_;
  Inventory inventory_;
  protocol::CheckpointPolicy policy_;
  std::vector<Pin> pins_;
  std::map<MemberId, bool> asking_;  // For each coordinator, as is the next.
  std::map<MemberId, std::optional<CheckpointFile>> newest_of_;
  protocol::StoredFiles reported_;
  std::uint64_t looked_at_ = 0;  // The replica's offset in the log at the last tick.
  bool has_news_ = false;        // Of a checkpoint, since then.
  bool disk_known_ = false;
  bool refuses_log_ = false;
  bool follows_ = false;
  bool writing_ = false;
  bool caught_up_ = false;

  StopFlag stop_;
  Workers copier_{7};  // A copy for each peer and for the log, and a thread that is ending.
};

}  // namespace gracetree::cluster
