// A host's latest changes, for watchers. The applier writes them into a ring, and never looks who reads it.
//
// The ring is made of regions, which are added during its first lap. So a host that has had few changes has
// little memory in it. An offset counts all the bytes that were ever written.
#pragma once

#include "gracetree/classifier/watch.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

class History {
 public:
  // What comes before an entry's record.
  struct Head {
    std::uint64_t revision = 0;
    std::int64_t time_ms = 0;
    TableId table = kMainTable;
    std::uint32_t origin = 0;
    std::uint32_t bytes = 0;
    ChangeKind kind = ChangeKind::kEdits;
  };

  explicit History(Domain domain) : domain_(std::move(domain)) {}

  // The most that the ring takes past its first page. It is a third of what the room leaves for the agent.
  static std::uint64_t later_bytes(const Domain& domain);

  // For the applier. A draft outlasts the agent. publish() does nothing if there is none, or if the ring was
  // too small for it; watchers then find a gap in the revisions.
  void draft(std::string_view record);
  void publish(const Head& head);
  // Both steps.
  void append(const Head& head, std::string_view record);
  void forget();

  // For a watcher: the entry at the cursor, or else the oldest after it. False if there is none.
  bool read(std::uint64_t& cursor, Head& head, std::string& record);

 private:
  struct Header;

  // Finds the header and any new pages. False if nothing has been written.
  bool attach();
  void grow_for(std::size_t bytes);
  std::uint64_t capacity() const;
  void reach(std::uint64_t end);
  void end_entry(std::uint64_t start, std::uint64_t end);
  template <typename Copy>
  void for_each_piece(std::uint64_t offset, std::size_t bytes, Copy copy) const;
  void put(std::uint64_t offset, const void* from, std::size_t bytes) const;
  // False if the bytes may have been overwritten meanwhile.
  bool get(std::uint64_t offset, void* to, std::size_t bytes) const;
  std::uint64_t oldest_offset() const;

  const Domain domain_;
  Header* header_ = nullptr;
  std::vector<std::byte*> pages_;
  bool may_grow_ = true;
  // The page on which append() last ended an entry, and the offset at which that page ends.
  std::byte* page_ = nullptr;
  std::uint64_t page_end_ = 0;
};

}  // namespace gracetree::classifier
