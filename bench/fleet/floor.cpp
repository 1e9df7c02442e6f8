// The floor for a replacement across hosts, with no failures, encryption, table or local grace period.
// Writers submit straight to the root. A batch is flushed on two of three disks, goes down a tree, and is
// applied. The minimum comes back, and the root tells the writers at once.
//
// Run it on every machine. The first three keep the log, and the first is also the root, which prints.
// Each site has a tree of its own, whose top hangs from the root.
// Records that are unfinished at the end are not timed, so percentiles flatter a run whose rate fell short.
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <deque>
#include <map>
#include <thread>

namespace gracetree::bench {
namespace {

using asio::ip::tcp;

constexpr long kDisks = 3;
constexpr long kWriters = 8;
constexpr long kSecondUs = 1'000'000;

struct Options {
  long machine = 0;
  std::vector<std::string> addresses;
  long sites = 1;
  std::string folder;
  long port = 7600;
  long fanout = 10;
  long root_fanout = 10;
  long trees = 1;
  long period_us = 5000;
  long rate = 50'000;
  long record_bytes = 19;
  long apply_ns = 500;
  long busy_percent = 25;
  long seconds = 15;

  [[nodiscard]] long hosts() const { return std::ssize(addresses) - kDisks; }
  [[nodiscard]] long first_host_of(long site) const { return (site * hosts() + sites - 1) / sites; }
};

long now_us() { return std::chrono::steady_clock::now().time_since_epoch().count() / 1000; }

void spin(long us) {
  for (const long end = now_us() + us; now_us() < end;) {
  }
}

enum Kind : int { kChild, kDisk, kWriter, kBatch, kPassed, kFlushed, kSubmit, kFreed, kSample };

struct Header {
  Kind kind;
  unsigned bytes;
  long number;
};

struct Link {
  tcp::socket socket;
  Kind role = kBatch;  ///< Of the other end, if that dialled.
  long tree = 0;
  long number = 0;  ///< The last that was reported.
  std::string in = {};
  std::string out = {};

  void send(Kind kind, long value, long bytes = 0) {
    const Header header{kind, static_cast<unsigned>(bytes), value};
    out.append(reinterpret_cast<const char*>(&header), sizeof header).append(bytes, 'x');
  }
};

class Machine {
 public:
  explicit Machine(Options options) : options_(std::move(options)) {}

  [[noreturn]] void keep_log();
  [[noreturn]] void be_host();
  void be_root();

 private:
  using Handler = std::function<void(Link&, const Header&)>;

  tcp::resolver::results_type endpoints_of(long machine) {
    return tcp::resolver(io_).resolve(options_.addresses.at(machine),
                                      std::to_string(options_.port + machine));
  }
  tcp::acceptor listen() { return {io_, *endpoints_of(options_.machine).begin()}; }
  Link& dial(long machine, Kind role, long tree = 0);
  void admit(tcp::acceptor& listener, long count);
  void flush();
  /// Ends the program when a link closes.
  void serve(long wait_us, const Handler& handle);
  void send_down(long batch, long bytes);
  [[nodiscard]] long passed_below(long tree, long bound) const;

  const Options options_;
  asio::io_context io_;
  std::deque<Link> links_;
  std::vector<char> buffer_ = std::vector<char>(1 << 20);
};

Link& Machine::dial(long machine, Kind role, long tree) {
  tcp::socket socket(io_);
  for (asio::error_code error; asio::connect(socket, endpoints_of(machine), error), error;) usleep(100'000);
  socket.set_option(tcp::no_delay(true));
  const Header hello{role, 0, tree};
  asio::write(socket, asio::buffer(&hello, sizeof hello));
  return links_.emplace_back(Link{.socket = std::move(socket), .tree = tree});
}

void Machine::admit(tcp::acceptor& listener, long count) {
  for (Header hello{}; count > 0; --count) {
    tcp::socket socket = listener.accept();
    socket.set_option(tcp::no_delay(true));
    asio::read(socket, asio::buffer(&hello, sizeof hello));
    links_.push_back({std::move(socket), hello.kind, hello.number});
  }
}

void Machine::flush() {
  for (Link& link : links_) {
    if (link.out.empty()) continue;
    const long sent =
        ::send(link.socket.native_handle(), link.out.data(), link.out.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    link.out.erase(0, std::max(0L, sent));
  }
}

void Machine::serve(long wait_us, const Handler& handle) {
  flush();
  std::vector<pollfd> sockets;
  for (Link& link : links_)
    sockets.push_back(
        {link.socket.native_handle(), static_cast<short>(link.out.empty() ? POLLIN : POLLIN | POLLOUT), 0});
  const timespec wait{0, std::clamp(wait_us, 0L, 900'000L) * 1000};
  ::ppoll(sockets.data(), sockets.size(), &wait, nullptr);
  for (std::size_t i = 0; i < sockets.size(); ++i) {
    if ((sockets[i].revents & ~POLLOUT) == 0) continue;
    const long got = ::recv(sockets[i].fd, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (got <= 0) std::_Exit(0);
    std::string& in = links_[i].in.append(buffer_.data(), got);
    std::size_t used = 0;
    for (Header header{}; in.size() - used >= sizeof header; used += sizeof header + header.bytes) {
      std::memcpy(&header, &in[used], sizeof header);
      if (in.size() - used < sizeof header + header.bytes) break;
      handle(links_[i], header);
    }
    in.erase(0, used);
  }
  flush();
}

void Machine::send_down(long batch, long bytes) {
  for (Link& link : links_) {
    if (link.role == kChild && link.tree == batch % options_.trees) link.send(kBatch, batch, bytes);
  }
}

long Machine::passed_below(long tree, long bound) const {
  for (const Link& link : links_) {
    if (link.role == kChild && link.tree == tree) bound = std::min(bound, link.number);
  }
  return bound;
}

void Machine::keep_log() {
  const int file = ::open(options_.folder.c_str(), O_WRONLY | O_TMPFILE, 0600);
  if (file < 0) throw std::system_error(errno, std::generic_category(), options_.folder);
  Link& root = dial(0, kDisk);
  for (long flushed = 0, written = 0;;) {
    serve(kSecondUs, [&](Link& link, const Header& batch) {
      written = ::write(file, link.in.data(), batch.bytes) < 0 ? 0 : batch.number;
    });
    if (written > flushed && ::fdatasync(file) == 0) root.send(kFlushed, flushed = written);
  }
}

void Machine::be_host() {
  const Options& o = options_;
  tcp::acceptor listener = listen();
  const long self = o.machine - kDisks;
  const long site = self * o.sites / o.hosts();
  const long first = o.first_host_of(site);
  const long hosts = o.first_host_of(site + 1) - first;
  const long shift = hosts / o.trees;
  long children = 0;
  std::vector<Link*> parents;
  for (long tree = 0; tree < o.trees; ++tree) {
    const long seat = (self - first + hosts - tree * shift) % hosts;
    children += std::clamp(hosts - o.root_fanout - seat * o.fanout, 0L, o.fanout);
    const long above = kDisks + first + ((seat - o.root_fanout) / o.fanout + tree * shift) % hosts;
    parents.push_back(&dial(seat < o.root_fanout ? 0 : above, kChild, tree));
  }
  const long stride = o.hosts() / kWriters;
  Link* root = self % stride == stride / 2 && self / stride < kWriters ? &dial(0, kWriter) : nullptr;
  admit(listener, children);
  for (int reader = 0; reader < 4 && o.busy_percent > 0; ++reader) {
    std::thread([rest_us = 250 * (400 / o.busy_percent - 1)] {
      for (;; usleep(rest_us)) spin(250);
    }).detach();
  }

  std::map<long, long> unapplied;               // Microseconds of work, by batch.
  std::deque<std::pair<long, long>> submitted;  // The times that each submission covers.
  long applied = 0;
  long submitted_at = 0;
  const auto can_apply = [&] { return !unapplied.empty() && unapplied.begin()->first == applied + 1; };
  const Handler handle = [&](Link& link, const Header& got) {
    if (got.kind == kPassed) link.number = got.number;
    if (got.kind == kBatch) {
      send_down(got.number, got.bytes);
      unapplied[got.number] = got.bytes / o.record_bytes * o.apply_ns / 1000;
      if (submitted_at == 0) submitted_at = now_us();
    }
    for (; got.kind == kFreed && !submitted.empty() && submitted.front().second <= got.number;
         submitted.pop_front()) {
      for (long made = submitted.front().first + 250; made < submitted.front().second; made += 500)
        root->send(kSample, now_us() - made);
    }
  };
  for (;;) {
    const bool writes = root != nullptr && submitted_at != 0;
    serve(can_apply() ? 0 : writes ? submitted_at + o.period_us - now_us() : kSecondUs, handle);
    if (can_apply()) {
      long& work = unapplied.begin()->second;
      spin(std::min(work, 200L));
      work -= 200;
      if (work <= 0) unapplied.erase(++applied);
    }
    for (Link* parent : parents) {
      const long low = passed_below(parent->tree, applied - (applied + o.trees - parent->tree) % o.trees);
      if (low > parent->number) parent->send(kPassed, parent->number = low);
    }
    if (const long time = now_us(); writes && time >= submitted_at + o.period_us) {
      root->send(kSubmit, time, (time - submitted_at) * o.rate / kWriters / kSecondUs * o.record_bytes);
      submitted.emplace_back(std::exchange(submitted_at, time), time);
    }
  }
}

std::string percentiles(std::vector<long>& us) {
  if (us.empty()) return "none";
  std::ranges::sort(us);
  const auto ms = [&](std::size_t percent) {
    return static_cast<double>(us[us.size() * percent / 100]) / 1e3;
  };
  return fmt::format("{:.1f}/{:.1f}", ms(50), ms(99));
}

void Machine::be_root() {
  const Options& o = options_;
  tcp::acceptor listener = listen();
  admit(listener, o.sites * o.trees * o.root_fanout + kDisks + kWriters);
  struct Batch {
    long bytes = 0, began = 0, sent = 0;
    std::map<Link*, long> submissions;
  };
  std::vector<Batch> batches(1);
  Batch next;
  std::vector<long> commits, waves, frees;
  long committed = 0, complete = 0, due = 0, bytes = 0;
  long start = 0;  // A second after every tree has answered.
  const auto counted = [&] { return start != 0 && now_us() > start; };
  while (start == 0 || now_us() < start + o.seconds * kSecondUs) {
    if (now_us() >= due) {
      next.began = now_us();
      due = next.began + o.period_us;
      for (Link& link : links_) {
        if (link.role == kDisk) link.send(kBatch, std::ssize(batches), next.bytes);
      }
      batches.push_back(std::exchange(next, {}));
    }
    serve(due - now_us(), [&](Link& link, const Header& got) {
      if (got.kind == kSubmit) {
        next.bytes += got.bytes;
        next.submissions[&link] = got.number;
      } else if (got.kind != kSample) {
        link.number = got.number;
      } else if (counted()) {
        frees.push_back(got.number);
      }
    });
    std::vector<long> flushed;
    for (const Link& link : links_) {
      if (link.role == kDisk) flushed.push_back(link.number);
    }
    for (std::ranges::sort(flushed); committed < flushed[1];) {
      Batch& batch = batches[++committed];
      send_down(committed, batch.bytes);
      batch.sent = now_us();
      if (counted()) commits.push_back(batch.sent - batch.began);
    }
    for (long tree = 0; tree < o.trees; ++tree) {
      while (complete < passed_below(tree, committed)) {
        const Batch& batch = batches[++complete];
        for (const auto& [writer, number] : batch.submissions) writer->send(kFreed, number);
        if (!counted()) continue;
        waves.push_back(now_us() - batch.sent);
        bytes += batch.bytes;
      }
    }
    if (start == 0 && complete > o.trees && now_us() - batches[complete].sent < 200'000 * o.sites)
      start = now_us() + kSecondUs;
  }
  fmt::print("{}/s; p50/p99 in ms: in force {}, commit {}, wave {}\n", bytes / o.record_bytes / o.seconds,
             percentiles(frees), percentiles(commits), percentiles(waves));
}

}  // namespace
}  // namespace gracetree::bench

int main(int argc, char** argv) try {
  using namespace gracetree::bench;
  Options options;
  CLI::App app("The least that a replacement across these machines can cost");
  app.option_defaults()->always_capture_default();
  app.add_option("machine", options.machine, "This machine's place among the addresses")->required();
  app.add_option("folder", options.folder, "For the log")->required()->check(CLI::ExistingDirectory);
  app.add_option("addresses", options.addresses)->required()->expected(kDisks + kWriters, -1);
  const auto positive = [&](const char* name, long& value, const char* help) {
    app.add_option(name, value, help)->check(CLI::PositiveNumber);
  };
  positive("--port", options.port, "Of the first machine; each has the next");
  positive("--fanout", options.fanout, "Children of a relay");
  positive("--root-fanout", options.root_fanout, "Children of the root in each site");
  positive("--sites", options.sites, "The hosts are split, in order, into so many");
  positive("--trees", options.trees, "Batches take turns over this many, which have different relays");
  positive("--period-us", options.period_us, "Between batches, and between a writer's submissions");
  positive("--rate", options.rate, "Records a second");
  positive("--record-bytes", options.record_bytes, "Of each");
  positive("--apply-ns", options.apply_ns, "That a host spins for each");
  positive("--seconds", options.seconds, "That are measured");
  app.add_option("--busy-percent", options.busy_percent, "Of a core, for a host's readers")
      ->check(CLI::Range(0, 100));
  CLI11_PARSE(app, argc, argv);
  options.root_fanout = std::min(options.root_fanout, options.hosts() / options.sites);

  const bool is_root = options.machine == 0 && fork() != 0;
  alarm(options.seconds + 60);
  Machine machine(options);
  if (options.machine >= kDisks) machine.be_host();
  if (!is_root) machine.keep_log();
  machine.be_root();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
