#include "api/environment.hpp"

#include <hwloc.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <cstdio>
#include <cstdlib>

#include "host/os/core_set.hpp"
#include "host/os/service_thread.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::compat {
namespace {

// A region that marks a default domain, and holds the id of its process.
constexpr std::string_view kClaim = "default-domain";
constexpr std::uint64_t kHeapBytes = std::uint64_t{64} << 20;

struct Claimed {
  pid_t process;
  std::string name;
};
constinit std::atomic<const Claimed*> claimed{nullptr};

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

std::vector<unsigned> parse_cores(const std::string& text) {
  const std::unique_ptr<hwloc_bitmap_s, void (*)(hwloc_bitmap_t)> set(hwloc_bitmap_alloc(),
                                                                      hwloc_bitmap_free);
  if (text.find_first_not_of("0123456789,-") != std::string::npos ||
      hwloc_bitmap_list_sscanf(set.get(), text.c_str()) != 0 ||
      static_cast<unsigned>(hwloc_bitmap_last(set.get())) >= host::CoreSet::kMaxCores)
    throw Error("expected a list of cores, such as 0,2-3");
  std::vector<unsigned> cores;
  for (int core = -1; (core = hwloc_bitmap_next(set.get(), core)) >= 0;) cores.push_back(core);
  return host::service_cores(cores);
}

// Takes the place of a default domain whose process has ended, and of no other domain.
std::optional<Domain> claim(const std::string& name, const Options& options) {
  if (std::filesystem::exists(host::Segment::path_of(name, options.directory))) {
    if (Domain::open(name, {.create = false, .housekeeping = false}).find_region(kClaim).empty()) return {};
    Domain::remove_if_abandoned(name);
  }
  Domain domain = Domain::open(name, options);
  const std::atomic_ref owner(*reinterpret_cast<pid_t*>(domain.region(kClaim, sizeof(pid_t)).data()));
  if (pid_t found = 0; !owner.compare_exchange_strong(found, getpid()) && found != getpid()) return {};
  delete claimed.exchange(new Claimed{getpid(), name});
  return domain;
}

[[gnu::destructor]] void remove_name() {
  const Claimed* own = claimed.load();
  if (own == nullptr || own->process != getpid()) return;
  std::error_code ignored;
  std::filesystem::remove(host::Segment::path_of(own->name, kDefaultDirectory), ignored);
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
  std::optional<Domain> domain;
  with_variable("GRACETREE_DOMAIN", [&](const std::string& name) {
    domain = claim(name, options);
    if (!domain) domain = claim(name + "." + std::to_string(getpid()), options);
    if (!domain) throw Error("the name is taken");
  });
  return domain;
}

}  // namespace gracetree::compat
