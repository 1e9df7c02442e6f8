// Building a whole structure in the heap, publishing it with one swap and freeing it with one retirement.
//
//   Draft root = self.make<Index>();
//   Structure index;
//   if (self.begin_structure(root, index) != Status::ok) return;
//   {
//     Builder builder(self, index);           // one for each thread that helps
//     const Block node = builder.add(256);    // as many as the heap holds
//     ...
//   }
//   self.replace(slot, std::move(root));      // retires the old root, and with it all of the old structure
//
// A structure's blocks are freed when its root is, however that comes about: the root's draft is dropped, its
// thread dies, or it is retired. So a builder that is killed leaves nothing behind. Only the root counts
// toward the cap on retired bytes, and only the root is seen by a handler or by Options::on_free.
//
// After it is published, a structure is edited as usual, with drafts from Processor::allocate(bytes,
// structure). Its blocks may be retired singly, from inside a section that reached them through the root.
// Each such free runs exactly once, with its own gate and handler, before the rest of the structure goes.
#pragma once

#include "gracetree/processor.hpp"

namespace gracetree {

// A block that Builder has added, or the reason why there is none.
struct Block {
  Ref ref;
  std::byte* data = nullptr;
  Status status = Status::ok;

  explicit operator bool() const noexcept { return data != nullptr; }
  template <class T>
  T* as() const noexcept {
    return reinterpret_cast<T*>(data);
  }
};

// One thread's part in building a structure. Its blocks stay valid for as long as it lasts, even if the root
// is freed meanwhile. It needs no section and delays no grace period. A processor has one Builder at a time.
class Builder {
 public:
  // `self` is the calling thread's processor, in any process.
  Builder(Processor& self, Structure structure) noexcept;
  ~Builder();
  Builder(const Builder&) = delete;
  Builder& operator=(const Builder&) = delete;

  // As Processor::allocate(), but the block is live at once. Domain::free_now() frees one that is not needed
  // after all. Gives Status::conflict once the root is freed.
  Block add(std::size_t bytes) noexcept;
  // The same for Processor::allocate_extent(): zeroed, and of any size.
  Block add_extent(std::size_t bytes) noexcept;

 private:
  Block keep(Draft draft) noexcept;

  Processor& self_;
  Structure structure_;
  Status status_;
};

}  // namespace gracetree
