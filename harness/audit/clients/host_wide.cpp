// A thread that stands for hundreds of processors, all of them in sections at once.
#include <sched.h>

#include <deque>
#include <optional>

#include "host.hpp"

namespace gracetree::audit {
namespace {

constexpr Word kSampledSections = 256;  // one in so many is recorded, besides the damaged and the long
constexpr Word kLongSection = 100'000'000;

struct Reader {
  enum class Way { busy, guard, interrupt };

  Reader(const Domain& domain, const Client& client, Word number)
      : index(number), processor(domain, client.name_of(number)) {}

  void enter(Way next) {
    if (way == Way::busy && next != Way::busy) processor.idle();
    way = next;
    if (way == Way::busy && processor.mode() != Mode::busy) processor.busy();
    if (way == Way::guard) processor.lock();
    if (way == Way::interrupt) interrupt.emplace(processor);
  }
  void leave() {
    if (way == Way::busy) processor.quiescent();
    if (way == Way::guard) processor.unlock();
    interrupt.reset();
  }

  Word index;
  Processor processor;
  std::optional<Interrupt> interrupt;
  Way way = Way::busy;
  const Version* version = nullptr;
  Word id = 0;
  Word since = 0;        // 0 outside a section
  Word still_until = 0;  // it stays as it is until then, in a section or idle
};

// Makes the calling thread look as if it ran on the first core, so that threads' places are interleaved.
class OnFirstCore {
 public:
  OnFirstCore() {
    ::sched_getaffinity(0, sizeof allowed_, &allowed_);
    cpu_set_t first{};
    for (int core = 0; CPU_COUNT(&first) == 0; ++core) {
      if (CPU_ISSET(core, &allowed_)) CPU_SET(core, &first);
    }
    ::sched_setaffinity(0, sizeof first, &first);
  }
  ~OnFirstCore() { ::sched_setaffinity(0, sizeof allowed_, &allowed_); }
  OnFirstCore(const OnFirstCore&) = delete;
  OnFirstCore& operator=(const OnFirstCore&) = delete;

 private:
  cpu_set_t allowed_{};
};

}  // namespace

// Each lap ends every processor's section and begins its next. An order to stall holds one of them.
void Host::wide_reader(Word thread) {
  Thread self(*this, thread);
  self.take_interrupts();
  Dice& dice = self.dice;
  const Word width = client_.number("processors_per_thread");
  std::deque<Reader> readers;
  for (const OnFirstCore placement; readers.size() < width; sleep_us(1))
    readers.emplace_back(domain_, client_, Record::kThreads + thread * width + readers.size());
  record_.note("wide", thread, {width});

  const auto end_section = [&](Reader& reader) {
    const bool intact = reader.version == nullptr || reader.version->is(reader.id);
    const Word end = now();
    if (!intact || end - reader.since > kLongSection || dice.one_in(kSampledSections))
      record_.add("section", reader.index, reader.since, end, {reader.id, intact});
    reader.since = 0;
    reader.leave();
  };
  const auto begin_section = [&](Reader& reader) {
    reader.enter(dice.one_in(16) ? static_cast<Reader::Way>(dice.below(3)) : reader.way);
    reader.since = now();
    reader.version = reader.processor.read<Version>(slots_[dice.below(kSlots)]);
    reader.id = reader.version != nullptr ? reader.version->id.load(std::memory_order_relaxed) : 0;
    if (dice.one_in(200'000)) reader.still_until = reader.since + dice.below(20'000'000);
  };

  for (; self.turn(); sleep_us(dice.below(400))) {
    const Word lap = now();
    for (Reader& reader : readers) {
      if (lap < reader.still_until) continue;
      if (reader.since != 0) end_section(reader);
      if (dice.one_in(1000)) {
        dice.one_in(4) ? reader.processor.offline() : reader.processor.idle();
        reader.still_until = lap + dice.below(100'000'000);
      } else {
        begin_section(reader);
      }
    }
    Reader& chosen = readers[dice.below(width)];
    if (chosen.since == 0 || chosen.version == nullptr) continue;
    if (self.mailbox.stall_ms.load(std::memory_order_relaxed) == 0) continue;
    chosen.still_until = now() + self.mailbox.stall_ms.exchange(0) * 1'000'000;
    if (client_.planted("skipped-reader")) {
      chosen.leave();
      chosen.way = Reader::Way::busy;
      chosen.processor.idle();
    }
  }
  for (Reader& reader : readers) {
    if (reader.since != 0) end_section(reader);
    reader.processor.idle();
  }
}

}  // namespace gracetree::audit
