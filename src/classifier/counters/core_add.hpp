// Adds to a cell that belongs to one core, though the thread may be moved, interrupted or killed at any
// moment.
#pragma once

#include <sched.h>

#include "classifier/counters/layout.hpp"

#if defined(__x86_64__)
#include <emmintrin.h>
#include <sys/rseq.h>
#endif

namespace gracetree::classifier {

inline void add_atomically(CounterCell& cell, CounterSum amounts) {
  cell.packets.fetch_add(amounts.packets, std::memory_order_relaxed);
  cell.bytes.fetch_add(amounts.bytes, std::memory_order_relaxed);
}

#if defined(__x86_64__)

// A locked addition costs more than all the rest of counting. In a restartable sequence a plain one will do:
// the kernel sends the thread to the label 4 if anything comes between the check of the core and the store.
class OwnCore {
 public:
  OwnCore() = default;
  // The kernel reads the sequence's description later, and this library may be unloaded.
  ~OwnCore() { area_.rseq_cs = 0; }
  OwnCore(const OwnCore&) = delete;
  OwnCore& operator=(const OwnCore&) = delete;

  // Above every core's if the thread has no restartable sequences.
  std::uint32_t number() const { return number_; }

  // False, with nothing added, if the thread was interrupted or is on another core.
  bool add(CounterCell& cell, CounterSum amounts) const {
    asm goto(
        ".pushsection .data.rel.ro, \"aw\"\n"
        ".balign 32\n"
        "3: .quad 0, 1f, 2f - 1f, 4f\n"
        ".popsection\n"
        "leaq 3b(%%rip), %%rax\n"
        "movq %%rax, %[sequence]\n"
        "1: cmpl %[number], %[core]\n"
        "jnz %l[failed]\n"
        "movdqa %[cell], %%xmm0\n"
        "paddq %[amounts], %%xmm0\n"
        "movdqa %%xmm0, %[cell]\n"
        "2: jmp 5f\n"
        ".long %c[signature]\n"
        "4: jmp %l[failed]\n"
        "5:"
        :
        : [sequence] "m"(area_.rseq_cs), [core] "m"(area_.cpu_id), [number] "r"(number_), [cell] "m"(cell),
          [amounts] "x"(std::bit_cast<__m128i>(amounts)), [signature] "i"(RSEQ_SIG)
        : "rax", "xmm0", "cc", "memory"
        : failed);
    return true;
  failed:
    return false;
  }

 private:
  volatile rseq& area_ =
      *reinterpret_cast<rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
  const std::uint32_t number_ = area_.cpu_id;
};

#else

class OwnCore {
 public:
  std::uint32_t number() const { return number_; }
  bool add(CounterCell& cell, CounterSum amounts) const {
    add_atomically(cell, amounts);
    return true;
  }

 private:
  const std::uint32_t number_ = static_cast<std::uint32_t>(sched_getcpu());
};

#endif

}  // namespace gracetree::classifier
