// What every client has: its arguments, its record, its threads, and the versions that they read.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstdio>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <thread>

#include "record.hpp"

namespace gracetree::audit {

using namespace std::chrono_literals;

constexpr Word mix(Word word) {
  word = (word ^ word >> 31) * 0x9e3779b97f4a7c15;
  return (word ^ word >> 29) | 1;
}

// The head of every block. A free breaks the seal, and a reuse changes the id.
struct Version {
  std::atomic<Word> id;
  std::atomic<Word> seal;
  Word position = 0;  // in a cluster's log
  Word digest = 0;    // of every record that was applied to this key
  bool is_child = false;
  Slot child;

  explicit Version(Word number, Ref child_block = {}) : id(number), seal(mix(number)), child(child_block) {}
  bool is(Word number) const noexcept {
    return id.load(std::memory_order_relaxed) == number &&
           seal.load(std::memory_order_relaxed) == mix(number);
  }
};

class Dice {
 public:
  explicit Dice(Word seed) : engine_(mix(seed)) {}
  Word below(Word bound) noexcept { return engine_() % bound; }
  bool one_in(Word chances) noexcept { return below(chances) == 0; }

 private:
  std::mt19937_64 engine_;
};

inline void sleep_us(Word microseconds) {
  std::this_thread::sleep_for(std::chrono::microseconds(microseconds));
}
inline void spin_us(Word microseconds) noexcept {
  for (const Word until = now() + microseconds * 1000; now() < until;) {
  }
}

// membarrier interrupts other cores without a context switch, so the kernel's counts would miss it.
inline void forbid_membarrier() {
  std::array<sock_filter, 4> rules{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_membarrier, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{rules.size(), rules.data()};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
    throw std::system_error(errno, std::generic_category(), "seccomp");
  }
}

// The auditor starts each client with KEY=VALUE arguments, and gives it orders on standard input.
class Client {
 public:
  Client(int count, char** arguments)
      : arguments_(parse({arguments + 1, arguments + count})),
        id_(number("id")),
        plant_(text("plant")),
        record_(map_file<Record>(folder() / (text("id") + ".events"))) {
    forbid_membarrier();
    // Where Yama allows only ancestors to trace, this admits the stepper, which is a sibling.
    if (number("stepped") != 0) ::prctl(PR_SET_PTRACER, ::getppid(), 0, 0, 0);
    if (number("no_heartbeat") != 0 && !planted("polling")) return;
    std::thread([this] {
      for (Word last = now();; sleep_us(planted("polling") ? 100 : 10'000))
        record_.last_alive = pulse("frozen", 0, last);
    }).detach();
  }

  std::string text(const std::string& key) const {
    const auto found = arguments_.find(key);
    return found == arguments_.end() ? "" : found->second;
  }
  Word number(const std::string& key) const { return arguments_.contains(key) ? std::stoull(text(key)) : 0; }
  std::filesystem::path folder() const { return text("record"); }
  Word id() const { return id_; }
  Record& record() const { return record_; }
  // A planted bug stands between the clients and the library, and misbehaves as a faulty library would.
  bool planted(std::string_view bug) const { return plant_ == bug; }
  Dice dice(Word thread) const { return Dice{number("seed") << 32 | id_ << 8 | thread}; }
  std::string name_of(Word thread) const {
    return (std::ostringstream{} << 'p' << id_ << "/t" << thread).str();
  }
  // The process and thread in a name that name_of() made; zeros for any other.
  static std::pair<Word, Word> owner_of(const std::string& name) {
    unsigned long process = 0, thread = 0;
    if (std::sscanf(name.c_str(), "p%lu/t%lu", &process, &thread) != 2) return {};
    return {process, thread};
  }

  // Called once a turn of a loop. Records a turn that took long, which is a fair cause for a report.
  Word pulse(Label label, Word thread, Word& last) const noexcept {
    const Word time = now();
    if (time - last > kSlowTurn) record_.add(label, thread, last, time, {});
    return last = time;
  }

  template <class Body>
  void spawn(Body body) {
    threads_.emplace_back(body, Word{threads_.size() + 1});
  }
  bool running() const { return !stopping_.load(std::memory_order_relaxed); }
  void stop() {
    stopping_ = true;
    stopping_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }
  void sleep_until_stopped() const { stopping_.wait(false); }

  // Inside a section that the caller has opened: takes a version and its child from `load`, holds on to them
  // during `hold`, and checks them again. Every section is checked; those that are damaged or long enough to
  // span a free are recorded. `mark` is the newest log position that this host has begun to apply.
  void section(Word thread, auto load, auto hold, const std::atomic<Word>* mark = nullptr) const noexcept {
    Record::OpenSection& open = record_.open[thread];
    const bool outermost = open.since.load(std::memory_order_relaxed) == 0;
    const Word begin = now();
    const Word position = mark != nullptr ? mark->load() : 0;
    if (outermost) {
      open.mark.store(position, std::memory_order_relaxed);
      open.since.store(begin, std::memory_order_release);  // As in Event::finish.
    }
    const Version* version = load(nullptr);
    const Word id = version != nullptr ? version->id.load(std::memory_order_relaxed) : 0;
    const Version* child = version != nullptr && version->is(id) ? load(version) : nullptr;
    hold();
    const bool intact = (version == nullptr || version->is(id)) && (child == nullptr || child->is(id));
    const Word end = now();
    if (!intact || end - begin > kRecordedSection) {
      record_.add("section", thread, begin, end, {id, intact, position});
    }
    if (outermost) open.since.store(0, std::memory_order_release);  // As in Event::finish.
  }
  void read(Word thread, const Processor& processor, const Slot& slot, auto hold,
            const std::atomic<Word>* mark = nullptr) const noexcept {
    const auto load = [&](const Version* parent) {
      return processor.read<Version>(parent != nullptr ? parent->child : slot);
    };
    section(thread, load, hold, mark);
  }

  // The observer of heap frees. It breaks the seal, so that a reader that still holds the block sees it.
  void saw_free(const Free& free) const noexcept {
    auto* version = reinterpret_cast<Version*>(free.bytes.data());
    const Word id = version->id;
    const Word flags = Word{version->is_child} | Word{free.adopted} << 1 | Word{version->is(id)} << 2;
    thread_local const Word thread = ::gettid();
    if (free.note[0] != 0) record_.note("free", thread, {free.note[0], id, flags, free.note[1]});
    version->seal = 0;
  }

 private:
  static constexpr Word kSlowTurn = 300'000'000;
  static constexpr Word kRecordedSection = 20'000;

  static std::map<std::string, std::string> parse(const std::vector<std::string>& words) {
    std::map<std::string, std::string> pairs;
    for (const std::string& word : words)
      pairs[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
    return pairs;
  }

  std::map<std::string, std::string> arguments_;
  Word id_;
  std::string plant_;
  Record& record_;
  std::atomic<bool> stopping_{false};
  std::vector<std::thread> threads_;
};

// A line of standard input: VERB THREAD MILLISECONDS.
struct Order {
  std::string verb;
  Word thread = 0;
  Word milliseconds = 0;

  bool read() { return static_cast<bool>(std::cin >> verb >> thread >> milliseconds); }
};

// An idle or offline processor's thread notes itself, and then does nothing until the process stops.
inline void doze(const Client& client, Word thread, Processor& processor) {
  thread % 2 == 0 ? processor.idle() : processor.offline();
  client.record().note("sleeper", thread, {static_cast<Word>(::gettid())});
  client.sleep_until_stopped();
}

}  // namespace gracetree::audit
