// One process of the cluster audit. It runs until its standard input closes.
//
// Roles: "setup" writes a loopback cluster file, an "agent" runs one member over a replica of numbered
// versions, a "worker" reads that replica and submits records, a "knocker" reads it without asking
// whether its host is a member, and a "hog" only burns CPU.
#include <algorithm>
#include <cstring>
#include <fstream>
#include <gracetree/cluster.hpp>

#include "member.hpp"
#include "replica_faults.hpp"

namespace gracetree::audit {
namespace {

constexpr Word kKeys = 32;
// Records with this bit in their id are too many to record one by one. They share one more key, which counts
// them.
constexpr Word kBallast = Word{1} << 63;
constexpr std::uint32_t kVersionBytes = 256;
constexpr Word kHandlerEvery = 8;
constexpr cluster::HandlerKind kHandler{1};

// A record is an id, and padding that follows from the id and the length. The id decides its key, and whether
// it has a handler.
Word id_in(std::string_view bytes) {
  Word id = 0;
  std::memcpy(&id, bytes.data(), std::min(bytes.size(), sizeof id));
  return id;
}

std::string record_of(Word id, std::size_t length) {
  std::string bytes(length + sizeof id, 0);
  for (Word at = 0, next = id; at < length; at += sizeof id, next = mix(next + length))
    std::memcpy(&bytes[at], &next, sizeof id);
  bytes.resize(length);
  return bytes;
}

struct Table {
  std::atomic<Word> birth;     // the first agent of this domain, which tells one replica from its successor
  std::atomic<Word> applying;  // set before the swap, so a section that reads less began before it
  // A restore may go back behind records that were applied. Each pass over a record retires a block of its
  // own.
  std::atomic<Word> passes;
  std::array<Slot, kKeys + 1> slots;
};

struct Member {
  explicit Member(Client& owner)
      : client(owner),
        record(owner.record()),
        config(cluster::Config::load(owner.text("cluster"))),
        index(config.index_of(owner.text("member"))),
        domain(Domain::open(
            config.members[index].domain,
            {.log_reports = false, .on_free = [&owner](const Free& free) { owner.saw_free(free); }})),
        table(*reinterpret_cast<Table*>(domain.region("table", sizeof(Table)).data())),
        sides(map_file<Sides>(owner.folder() / "sides")) {}

  // Bugs in a replica are planted on one host only.
  bool planted_here(std::string_view bug) const {
    return client.planted(bug) && client.text("member") == "host0";
  }

  Client& client;
  Record& record;
  cluster::Config config;
  cluster::MemberIndex index;
  Domain domain;
  Table& table;
  Sides& sides;
};

// Each version's digest covers every record of its key, so equal digests mean equal histories.
class Replica final : public cluster::Replica, Member {
 public:
  explicit Replica(const Member& member) : Member(member), lag_(client) {}

  Failures failures;

  void apply(const cluster::Record& entry) override {
    const Word position = word(entry.position), id = id_in(entry.update);
    failures.strike(position);
    if (planted_here("skipped-record") && id % 100 == 0) return;
    if (entry.update != record_of(id, entry.update.size())) record.note("damaged", 0, {position, id});
    if (planted_here("kept-log") && id % 6 == 0) hoard_.emplace_back(entry.update);
    if (id % 8 == 0) lag_.strike();
    table.applying = position;
    const bool ballast = (id & kBallast) != 0;
    Slot& slot = table.slots[ballast ? kKeys : id % kKeys];
    const auto* old = domain.get<Version>(slot.load());
    const bool done = entry.interrupted && old != nullptr && old->position == position;
    const Word before = old != nullptr ? old->digest : 0;
    const Word digest = done ? before : ballast ? before + (mix(id) << 32) + 1 : before * 1'000'003 + id;
    if (!ballast) record.note("apply", table.birth, {position, id, digest, entry.interrupted});
    if (done) return;
    publish(
        slot, {id, position, digest},
        {.disposal = {.note = {ballast ? 0 : position, table.birth + (table.passes << 32)}, .gate = position},
         .keep_old = planted_here("lost-free") && id % 100 == 0});
    if (id % 8 == 1) lag_.strike();
    if (planted_here("early-release")) release(entry.position);
  }

  void release(cluster::Position through) override {
    record.note("release", table.birth, {word(through)});
    if (!client.planted("unheard-release")) failures.note_released(word(through));
    index % 2 == 0 ? domain.open_gate(word(through)) : writer().open_gate(word(through));
  }

  void snapshot(std::ostream& out) override {
    out << table.applying;
    for (const Slot& slot : table.slots) {
      const auto* version = domain.get<Version>(slot.load());
      const Contents contents =
          version != nullptr ? Contents{version->id, version->position, version->digest} : Contents{};
      out << ' ' << contents.id << ' ' << contents.position << ' ' << contents.digest;
    }
    const std::string padding(client.number("padding_mb") != 0 ? 1 << 20 : 0, ' ');
    for (Word left = client.number("padding_mb"); left > 0; --left) out << padding;
  }

  void restore(std::istream& snapshot) override {
    Event& event = record.call("restore", table.birth);
    // The planted bug takes the first snapshot that this host ever had for the one that is wanted.
    const auto stale_path = client.folder() / "stale";
    if (planted_here("trusted-cache") && !exists(stale_path)) std::ofstream(stale_path) << snapshot.rdbuf();
    std::ifstream stale(stale_path);
    try {
      event.finish(read_snapshot(planted_here("trusted-cache") ? stale : snapshot));
    } catch (...) {
      event.finish(0);
      throw;
    }
  }

 private:
  struct Contents {
    Word id = 0, position = 0, digest = 0;
  };

  Word read_snapshot(std::istream& in) {
    Word position = 0;
    in >> position;
    if (position < table.applying) ++table.passes;
    table.applying = position;
    for (Slot& slot : table.slots) {
      Contents contents;
      if (!(in >> contents.id >> contents.position >> contents.digest))
        throw Error("the snapshot is damaged");
      if (contents.id != 0) {
        publish(slot, contents, {});
      } else if (slot.load()) {
        require(writer().erase(slot, slot.load()));
      }
    }
    for (std::string padding(1 << 16, ' '); in.read(padding.data(), std::ssize(padding)).gcount() > 0;) {
      if (padding.find_first_not_of(' ') < word(in.gcount())) record.note("damaged", 0, {position});
    }
    return position;
  }
  static void require(Status status) {
    if (status != Status::ok) throw Error(std::string(to_string(status)));
  }
  Processor& writer() {
    thread_local Processor processor(domain, client.name_of(0));
    return processor;
  }
  void publish(Slot& slot, const Contents& contents, const Change& change) {
    Draft draft = writer().allocate(kVersionBytes);
    require(draft.status());
    auto* version = new (draft.data()) Version(contents.id);
    version->position = contents.position;
    version->digest = contents.digest;
    require(writer().replace(slot, std::move(draft), change));
  }

  Lag lag_;
  std::vector<std::string> hoard_;
};

cluster::AgentOptions agent_options(const Member& member) {
  cluster::AgentOptions options;
  options.handlers[kHandler] = [&member](cluster::HandlerTicket ticket, std::string_view payload,
                                         bool maybe_ran) {
    const Word position = std::stoull(to_string(ticket));  // The judge matches it to a receipt.
    const Word runs = member.client.planted("repeated-handler") ? 2 : 1;
    for (Word run = 0; run < runs; ++run)
      member.record.note("handler", 0,
                         {position, id_in(payload), maybe_ran && !member.client.planted("unflagged-rerun")});
    if (member.client.number("lag_ms") != 0 && position % 4 == 0) sleep_us(30'000);  // room for a kill
  };
  options.events.joined = [&member](cluster::Incarnation incarnation) {
    member.record.note("joined", member.table.birth, {word(incarnation)});
  };
  options.events.report = [&member](const cluster::Report& report) {
    const auto [process, thread] = Client::owner_of(report.name);
    const Word host = member.config.index_of(member.client.planted("wrong-report") ? "host0" : report.host);
    member.record.note("report", thread, {process, Label{report.kind}.word, host});
    std::cerr << now() << ' ' << report.kind << ' ' << report.host << ' ' << report.name << ": "
              << report.detail << '\n';
  };
  options.link_up = [&member, down_until = Word{0}](cluster::MemberIndex other) mutable {
    const bool up = linked(member.sides, member.index, other);
    // On the host that the run never faults.
    if (member.client.planted("deaf-host") && member.index + 1 == member.config.members.size())
      return !anyone_cut_off(member.sides);
    if (!member.client.planted("slow-heal")) return up;
    if (!up) down_until = now() + 3'000'000'000;
    return now() > down_until;
  };
  return options;
}

void take_stock(const Member& member) {
  member.domain.barrier(5s);
  Word blocks = 0;
  for (Word key = 0; key <= kKeys; ++key) {
    const auto* version = member.domain.get<Version>(member.table.slots[key].load());
    blocks += version != nullptr ? 1 : 0;
    member.record.note("final", member.table.birth, {key, version != nullptr ? version->digest : 0});
  }
  const Census census = member.domain.census();
  member.record.note("census", member.table.birth,
                     {blocks, census.live_blocks, census.draft_blocks, census.freeing_blocks});
}

void weigh(const Member& member, const cluster::Agent& agent, Word series) {
  Word pages = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> pages >> resident >> shared;
  member.record.note("weight", series, {(resident - shared) * ::getpagesize(), agent.status().store_bytes});
}

void run_agent(Client& client) {
  Member member(client);
  if (member.table.birth == 0) member.table.birth = client.id();
  Replica replica(member);
  cluster::Agent agent(member.config, member.index, member.domain, replica, agent_options(member));
  serve(client, agent, member.table.birth, [&](const Order& order) {
    if (order.verb == "weigh") weigh(member, agent, order.thread);
    if (order.verb == "stock") take_stock(member);
    replica.failures.obey(order);
  });
}

// Each thread enters its sections in another way, and leaves it to the domain to keep it out.
void knock(Client& client) {
  const Member member(client);
  const auto read = [&](Word thread) {
    Dice dice = client.dice(thread);
    Processor processor(member.domain, client.name_of(thread),
                        client.planted("open-door") ? Admission::exempt : Admission::members_only);
    const auto look = [&] {
      client.read(
          thread, processor, member.table.slots[dice.below(kKeys)], [] { spin_us(25); },
          &member.table.applying);
    };
    for (Word last = now(); client.running(); sleep_us(dice.below(1500))) {
      if (thread == 1 || (thread == 2 && processor.try_busy() == Status::ok)) {
        if (thread == 1) processor.busy();
        look();
        processor.idle();
      } else if (thread == 3) {
        const Interrupt interrupt(processor);
        look();
      } else if (thread == 4) {
        // Guards that follow each other closely take a shorter path.
        for (Word left = dice.below(8); left > 0; --left) {
          const Guard guard(processor);
          look();
        }
      }
      client.pulse("slow", thread, last);
    }
  };
  for (int threads = 0; threads < 4; ++threads) client.spawn(read);
  member.record.note("ready", member.table.birth);
  for (Order order; order.read();) {
  }
  client.stop();
}

class Worker : Member {
 public:
  explicit Worker(Client& owner) : Member(owner), link_(config, index) {}

  void run() {
    if (!link_.wait_until_joined(120s)) throw Error("the host did not join");
    for (Word left = client.number("readers"); left > 0; --left)
      client.spawn([this](Word thread) { read(thread); });
    client.spawn([this](Word thread) { write(thread); });
    if (client.number("ballast_per_second") != 0) client.spawn([this](Word thread) { add_ballast(thread); });
    client.spawn([this](Word thread) { synchronize(thread, cluster::Urgency::kNormal); });
    client.spawn([this](Word thread) { synchronize(thread, cluster::Urgency::kExpedited); });
    for (Word left = client.number("sleepers"); left > 0; --left) {
      client.spawn([this](Word thread) {
        Processor processor(domain, client.name_of(thread));
        processor.busy();
        doze(client, thread, processor);
      });
    }
    record.note("ready", table.birth);
    for (Order order; order.read();) {
      if (order.verb == "stall") stall_ms_.at(order.thread) = order.milliseconds;
      if (order.verb == "flood") flood_until_ = now() + order.milliseconds * 1'000'000;
    }
    client.stop();
    while (unanswered_ != 0) sleep_us(1000);
  }

 private:
  void read(Word thread) {
    Dice dice = client.dice(thread);
    Processor processor(domain, client.name_of(thread));
    for (Word last = now(); client.running(); sleep_us(dice.below(6000))) {
      client.pulse("slow", thread, last);
      while (client.planted("blocked-readers") && sides[index] != 0) sleep_us(1000);
      processor.busy();
      for (Word left = dice.below(40); left > 0; --left) {
        const auto hold = [&] {
          if (stall_ms_[thread] != 0) sleep_us(stall_ms_[thread].exchange(0) * 1000);
          if (dice.one_in(3000)) sleep_us(dice.below(60'000));
          if (dice.one_in(40)) spin_us(50);
        };
        client.read(thread, processor, table.slots[dice.below(kKeys + 1)], hold, &table.applying);
        processor.quiescent();
      }
      processor.idle();
    }
  }

  void write(Word thread) {
    Dice dice = client.dice(thread);
    const Word period_us = 4'000'000 / client.number("writes_per_second");
    for (Word id = client.id() << 32; client.running(); sleep_us(dice.below(2 * period_us))) {
      for (Word left = 1 + dice.below(7); left > 0; --left) {
        // Now and then a record of about the largest size, or just past it.
        const Word length =
            dice.one_in(3000) ? cluster::kMaxRecordBytes + 8 - dice.below(32) : sizeof id + dice.below(400);
        submit(thread, ++id, length);
      }
    }
  }

  // Keeps its schedule, on the same connection as write(). The tally counts those sent, accepted and refused.
  void add_ballast(Word thread) {
    Values& tally = record.call("ballast", thread).values;
    const Word begin = now(), rate = client.number("ballast_per_second"),
               length = client.number("ballast_bytes");
    for (Word due = 0; client.running(); sleep_us(1000)) {
      const Word by_now = (now() - begin) / 1000 * rate / 1'000'000;
      for (due = std::max(due, by_now - std::min(by_now, rate / 10)); due < by_now; ++due) {
        if (unanswered_ > rate) continue;
        const std::string bytes = record_of(kBallast | client.id() << 32 | ++tally[0], length);
        if (client.planted("lost-ballast") && due % 100 == 0) {
          ++std::atomic_ref(tally[1]);
          continue;
        }
        ++unanswered_;
        link_.submit({.update = bytes, .retired_bytes = kVersionBytes},
                     [this, &tally](cluster::Receipt receipt) {
                       if (receipt.outcome != cluster::Outcome::kUnknown)
                         ++std::atomic_ref(tally[receipt ? 1 : 2]);
                       --unanswered_;
                     });
      }
    }
  }

  void submit(Word thread, Word id, Word length) {
    std::string bytes = record_of(id, length);
    const bool sabotaged = id % 100 == 0;
    if (sabotaged && length > sizeof id && client.planted("damaged-record")) bytes.back() ^= 1;
    cluster::Submission submission{.update = bytes,
                                   .retired_bytes = client.planted("no-cap") ? 0 : kVersionBytes};
    if (id % kHandlerEvery == 0) {
      submission.handler = kHandler;
      submission.payload = submission.update.substr(0, sizeof id);
    }
    Event& event = record.call("submit", thread, {id, 0, length + submission.payload.size()});
    if (sabotaged && client.planted("lost-record")) return event.finish(word(cluster::Outcome::kOk));
    if (client.planted("false-limit") && anyone_cut_off(sides))
      return event.finish(word(id % 2 == 0 ? cluster::Outcome::kStoreFull : cluster::Outcome::kRetiredLimit));
    if (client.planted("lasting-overload") && exists(client.folder() / "flooded"))
      return event.finish(word(cluster::Outcome::kBusy));
    if (sabotaged && client.planted("repeated-record")) link_.submit(submission, [](cluster::Receipt) {});
    ++unanswered_;
    link_.submit(submission, [this, &event, id, sabotaged](cluster::Receipt receipt) {
      if (sabotaged && client.planted("false-refusal")) receipt.outcome = cluster::Outcome::kBusy;
      if (receipt.outcome == cluster::Outcome::kNoQuorum && client.planted("vague-error"))
        receipt.outcome = cluster::Outcome::kUnknown;
      if (receipt.outcome == cluster::Outcome::kBusy && client.planted("vague-error"))
        receipt.outcome = cluster::Outcome::kUnknown;
      if (receipt.outcome == cluster::Outcome::kBusy && id % 300 == 0 && client.planted("late-refusal"))
        sleep_us(1'000'000);
      if (event.end != 0) record.note("twice", 0, {id});
      event.values[1] = word(receipt.position);
      event.finish(word(receipt.outcome));
      const auto in_force = [this, receipt](cluster::Receipt result) {
        if (result) record.note("inforce", 0, {word(receipt.position)});
      };
      if (receipt && id % 4 == 1) {
        client.planted("early-in-force") ? in_force(receipt)
                                         : link_.when_in_force(receipt.position, in_force);
      }
      --unanswered_;
    });
  }

  void synchronize(Word thread, cluster::Urgency urgency) {
    Dice dice = client.dice(thread);
    for (; client.running(); sleep_us(dice.below(40'000))) {
      while (urgency == cluster::Urgency::kExpedited && now() < flood_until_) {
        for (int i = 0; i < 50; ++i) link_.synchronize(urgency, [](cluster::Receipt) {});
        sleep_us(1000);
      }
      Event& event = record.call("wait", thread, {word(urgency)});
      event.finish(
          word(client.planted("short-wait") ? cluster::Outcome::kOk : link_.synchronize(urgency).outcome));
    }
  }

  std::array<std::atomic<Word>, Record::kThreads> stall_ms_{};
  std::atomic<Word> flood_until_{0};
  std::atomic<Word> unanswered_{0};
  cluster::Client link_;
};

void hog(Client& client) {
  for (Word left = client.number("spinners"); left > 0; --left) {
    client.spawn([&client](Word) {
      while (client.running()) spin_us(1000);
    });
  }
  for (Order order; order.read();) {
  }
  client.stop();
}

void write_cluster_file(const Client& client) {
  auto config = cluster::Config::loopback(client.number("hosts"), client.folder());
  config.fanout = client.number("fanout");
  config.retired_limit_bytes = client.number("retired_limit");
  config.checkpoint_bytes = client.number("checkpoint_bytes");
  if (client.number("late_checkpoints") != 0) config.early_checkpoint_bytes = config.checkpoint_bytes;
  if (client.number("log_limit") != 0) config.log_limit_bytes = client.number("log_limit");
  if (client.number("fence_after_ms") != 0) {
    // Confirms the host that is its first argument once the director has made a file of that name.
    const char* test = client.planted("false-fence") ? "true" : R"(touch "$0/$1.asked"; test -e "$0/$1.off")";
    config.fence_program = {"/bin/sh", "-c", test, client.folder()};
    config.fence_after =
        std::chrono::milliseconds(client.planted("hasty-fence") ? 1000 : client.number("fence_after_ms"));
  }
  config.machines_are_never_cloned = client.number("never_cloned") != 0;
  config.save(client.text("cluster"));
}

}  // namespace
}  // namespace gracetree::audit

int main(int count, char** arguments) {
  using namespace gracetree::audit;
  Client client(count, arguments);
  if (client.text("role") == "setup") write_cluster_file(client);
  if (client.text("role") == "agent") run_agent(client);
  if (client.text("role") == "worker") Worker(client).run();
  if (client.text("role") == "knocker") knock(client);
  if (client.text("role") == "hog") hog(client);
  // The client's heartbeat is still running, so it may not be destroyed.
  std::_Exit(0);
}
