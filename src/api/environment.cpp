#include "api/environment.hpp"

#include <hwloc.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "host/os/clock.hpp"
#include "host/os/core_set.hpp"
#include "host/os/service_thread.hpp"
#include "host/os/threads.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::compat {
namespace {

// The region of a default domain that holds its Claimant.
constexpr std::string_view kClaim = "default-domain";
constexpr std::uint64_t kHeapBytes = std::uint64_t{64} << 20;

struct Claimed {
  pid_t process;
  std::string name;
  std::string asked;  // the name that the environment gave
};
constinit std::atomic<const Claimed*> claimed{nullptr};

// A lock that is free in the child of a fork(), whoever held it in the parent.
class ProcessLock {
 public:
  void lock() noexcept {
    while (holder_.exchange(getpid()) == getpid()) host::sleep_for(std::chrono::microseconds(200));
    host::note_acquire(this);
  }
  void unlock() noexcept {
    host::note_release(this);
    holder_ = 0;
  }

 private:
  std::atomic<pid_t> holder_{0};
};
constinit ProcessLock claiming;  // else a thread could find another's domain before it is claimed

template <class Use>
void with_variable(const char* variable, Use use) {
  const char* value = secure_getenv(variable);
  if (value == nullptr || *value == '\0') return;
  try {
    use(std::string(value));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "gracetree: %s is ignored: %s\n", variable, error.what());
  }
}

std::uint64_t parse_bytes(const std::string& text) {
  std::uint64_t bytes = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, bytes).ptr != end || bytes == 0)
    throw Error("expected a number of bytes, such as 1048576");
  return bytes;
}

// hwloc would read such a number as octal.
std::string without_leading_zeros(const std::string& list) {
  std::string plain = ",";
  for (const char next : list) {
    if (next >= '0' && next <= '9' && (plain.ends_with(",0") || plain.ends_with("-0"))) plain.pop_back();
    plain += next;
  }
  return plain.substr(1);
}

std::vector<unsigned> parse_cores(const std::string& text) {
  const std::unique_ptr<hwloc_bitmap_s, void (*)(hwloc_bitmap_t)> set(hwloc_bitmap_alloc(),
                                                                      hwloc_bitmap_free);
  if (text.find_first_not_of("0123456789,-") != std::string::npos ||
      hwloc_bitmap_list_sscanf(set.get(), without_leading_zeros(text).c_str()) != 0 ||
      static_cast<unsigned>(hwloc_bitmap_last(set.get())) >= host::CoreSet::kMaxCores)
    throw Error("expected a list of cores, such as 0,2-3");
  std::vector<unsigned> cores;
  for (int core = -1; (core = hwloc_bitmap_next(set.get(), core)) >= 0;) cores.push_back(core);
  return host::service_cores(cores).list;
}

// A process id means nothing outside its namespace. All zero until the domain is claimed.
struct alignas(8) Claimant {
  pid_t process = 0;
  std::uint32_t id_space = 0;

  static Claimant self() { return {getpid(), static_cast<std::uint32_t>(host::own_id_space())}; }
  bool is_gone() const {
    return id_space != 0 && id_space == self().id_space && host::thread_is_gone({process, process});
  }
  bool operator==(const Claimant&) const = default;
};

std::atomic_ref<Claimant> claim_word(std::span<std::byte> region) {
  return std::atomic_ref(*reinterpret_cast<Claimant*>(region.data()));
}

// Removes a default domain whose process has ended, and no other domain. False if it is another kind.
bool remove_if_left(const std::string& name) {
  Claimant earlier;
  {
    const Domain domain = host::Attachment::open_named(name, {.create = false, .housekeeping = false},
                                                       host::Purpose::default_domain);
    const std::span<std::byte> region = domain.find_region(kClaim);
    const host::Purpose purpose = host::Attachment::of(domain).tracker.segment.holdings.header->purpose;
    if (purpose != host::Purpose::default_domain) return false;
    if (region.size() >= sizeof earlier) earlier = claim_word(region).load();
  }
  // An ended process's file can still be open: in a status tool, or for some milliseconds in the kernel.
  if (!Domain::remove_if_abandoned(name) && earlier.is_gone()) Domain::remove(name);
  return true;
}

// A child that ends by exec(), _exit() or a signal cannot remove its own NAME.PID.
void remove_what_children_left(const std::string& name) {
  const std::string prefix = name + ".";
  for (const SegmentInfo& segment : Domain::list()) {
    if (segment.in_use || !segment.name.starts_with(prefix) ||
        segment.name.find_first_not_of("0123456789", prefix.size()) != std::string::npos)
      continue;
    try {
      remove_if_left(segment.name);
    } catch (const Error&) {
      continue;  // Another process has removed it, or it is not ours to remove.
    }
  }
}

std::optional<Domain> claim(const std::string& name, const Options& options) {
  if (std::filesystem::exists(host::Segment::path_of(name, options.directory)) && !remove_if_left(name))
    return {};
  Domain domain = host::Attachment::open_named(name, options, host::Purpose::default_domain);
  const std::atomic_ref owner = claim_word(domain.region(kClaim, sizeof(Claimant)));
  if (Claimant found; !owner.compare_exchange_strong(found, Claimant::self()) && found != Claimant::self())
    return {};
  return domain;
}

[[gnu::destructor]] void remove_name() {
  const Claimed* own = claimed.load();
  if (own == nullptr || own->process != getpid()) return;
  std::error_code ignored;
  const std::filesystem::path path = host::Segment::path_of(own->name, kDefaultDirectory);
  std::filesystem::remove(path, ignored);
  try {
    remove_what_children_left(own->asked);
  } catch (const std::exception&) {
    return;  // The next process of that name tries again.
  }
}

}  // namespace

Options options_from_environment() {
  Options options;
  with_variable("GRACETREE_HOUSEKEEPING_CORES",
                [&](const std::string& text) { options.housekeeping_cores = parse_cores(text); });
  with_variable("GRACETREE_RETIRED_LIMIT",
                [&](const std::string& text) { options.retired_limit = parse_bytes(text); });
  return options;
}

std::optional<Domain> open_named_by_environment(Options options) {
  options.heap_bytes = kHeapBytes;
  options.core_dump_bytes = 0;  // It holds none of the program's data.
  std::optional<Domain> domain;
  with_variable("GRACETREE_DOMAIN", [&](const std::string& name) {
    const std::scoped_lock lock(claiming);
    for (const std::string& each : {name, name + "." + std::to_string(getpid())}) {
      if (!(domain = claim(each, options))) continue;
      delete claimed.exchange(new Claimed{getpid(), each, name});
      return remove_what_children_left(name);
    }
    throw Error("the name is taken");
  });
  return domain;
}

}  // namespace gracetree::compat
