// The C interface. No exception leaves this file: set-up calls return NULL and keep the message.
#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "api/c_handles.hpp"
#include "host/segment/segment.hpp"

struct gracetree_domain {
  gracetree::Domain domain;
};

namespace {

using namespace gracetree;
using c_api::or_zero;

// The inlined C read side repeats these layouts.
static_assert(sizeof(gracetree_slot) == sizeof(Slot) && Ref::kOffsetMask == (std::uint64_t{1} << 48) - 2);
static_assert(offsetof(gracetree_watch, started) == offsetof(SafePointWatch, started) &&
              offsetof(gracetree_watch, seen) == offsetof(SafePointWatch, seen) &&
              offsetof(gracetree_watch, countdown) == offsetof(SafePointWatch, countdown) &&
              offsetof(gracetree_watch, guards) == offsetof(SafePointWatch, guards) &&
              offsetof(gracetree_watch, detour) == offsetof(SafePointWatch, detour) &&
              offsetof(gracetree_watch, section) == offsetof(SafePointWatch, section) &&
              offsetof(gracetree_watch, usable) == offsetof(SafePointWatch, usable));
static_assert(SafePointWatch::kReady == GRACETREE_WATCH_READY && SafePointWatch::kIn == GRACETREE_WATCH_IN &&
              ~SafePointWatch::kBusy == GRACETREE_WATCH_GUARDS);

constexpr gracetree_status to_c(Status status) { return static_cast<gracetree_status>(status); }
static_assert(to_c(Status::ok) == GRACETREE_OK && to_c(Status::conflict) == GRACETREE_CONFLICT &&
              to_c(Status::over_limit) == GRACETREE_OVER_LIMIT &&
              to_c(Status::heap_full) == GRACETREE_HEAP_FULL &&
              to_c(Status::memory_full) == GRACETREE_MEMORY_FULL &&
              to_c(Status::in_section) == GRACETREE_IN_SECTION &&
              to_c(Status::timed_out) == GRACETREE_TIMED_OUT && to_c(Status::invalid) == GRACETREE_INVALID);

static_assert(static_cast<int>(Sharing::never_yield) + 1 == GRACETREE_SHARING_NEVER_YIELD &&
              static_cast<int>(Sharing::yield_long_slice) + 1 == GRACETREE_SHARING_YIELD_LONG_SLICE);

struct Handle : gracetree_processor {
  Handle(const Domain& domain, std::string_view name) : gracetree_processor{}, processor(domain, name) {
    watch = reinterpret_cast<gracetree_watch*>(&processor.watch());
    base = reinterpret_cast<const char*>(domain.base());
  }

  // The draft at that address; for NULL, an empty one.
  Draft* find(const void* address) {
    const auto found = std::ranges::find_if(
        drafts, [&](const Draft& draft) { return (draft ? draft.data() : nullptr) == address; });
    return found == drafts.end() ? nullptr : &*found;
  }

  Status replace(Slot& slot, Ref expected, const void* address) {
    if (address == nullptr) return expected ? processor.erase(slot, expected) : Status::ok;
    Draft* draft = find(address);
    return draft == nullptr ? Status::invalid : processor.replace(slot, expected, *draft);
  }

  Processor processor;
  std::array<Draft, kMaxDrafts> drafts;
};

Handle& handle(gracetree_processor* processor) { return *static_cast<Handle*>(processor); }
Processor& unwrap(gracetree_processor* processor) { return handle(processor).processor; }
Slot& unwrap(gracetree_slot* slot) { return *reinterpret_cast<Slot*>(slot); }

// The buffer has no destructor, since atexit handlers and keys' destructors run after those of thread_local
// objects.
constinit thread_local std::array<char, 1024> last_error{};

std::string_view text(const char* name) { return name == nullptr ? "" : name; }

Options from_c(const gracetree_options& given) {
  Options options;
  if (given.heap_bytes != 0) options.heap_bytes = given.heap_bytes;
  if (given.retired_limit != 0) options.retired_limit = given.retired_limit;
  if (given.max_processors != 0) options.max_processors = given.max_processors;
  if (given.directory != nullptr) options.directory = given.directory;
  if (static_cast<unsigned>(given.sharing) > GRACETREE_SHARING_YIELD_LONG_SLICE)
    throw Error("`sharing` is not a gracetree_sharing");
  if (given.sharing != GRACETREE_SHARING_DEFAULT) options.sharing = static_cast<Sharing>(given.sharing - 1);
  options.housekeeping_cores.assign(given.housekeeping_cores,
                                    given.housekeeping_cores + given.housekeeping_core_count);
  if (given.on_report != nullptr) {
    options.log_reports = false;
    options.on_report = [callback = given.on_report, context = given.context](const Report& report) {
      const std::string kind(to_string(report.kind));
      const std::string line = to_string(report);
      const gracetree_report converted{kind.c_str(),  report.name.c_str(),
                                       line.c_str(),  report.process,
                                       report.thread, static_cast<std::uint64_t>(report.age.count())};
      callback(&converted, context);
    };
  }
  return options;
}

template <class Result>
std::function<Result(const Free&)> from_c(Result (*callback)(uint64_t, const void*, size_t, void*),
                                          void* context) {
  if (callback == nullptr) return {};
  return [=](const Free& free) {
    return callback(static_cast<std::uint64_t>(free.id), free.bytes.data(), free.bytes.size(), context);
  };
}

}  // namespace

const Domain& c_api::domain_of(const gracetree_domain* domain) noexcept { return domain->domain; }
Processor& c_api::processor_of(gracetree_processor* processor) noexcept { return unwrap(processor); }
void c_api::set_last_error(const char* text) noexcept {
  const std::size_t length = strnlen(text, last_error.size() - 1);
  std::memmove(last_error.data(), text, length);
  last_error[length] = '\0';
}

// to_string() gives views of string literals, which end in a NUL.
const char* gracetree_status_text(gracetree_status status) {
  return to_string(static_cast<Status>(status)).data();
}

const char* gracetree_last_error(void) { return last_error.data(); }

gracetree_domain* gracetree_open(const char* name, const gracetree_options* options) {
  return or_zero([&] {
    Options converted = options == nullptr ? Options{} : from_c(*options);
    if (name == nullptr) return new gracetree_domain{Domain::anonymous(converted)};
    // Only a member's agent knows its domain's sizes, and no agent is written in C.
    std::error_code no_such_folder;
    converted.create = !host::Segment::is_named_as_member(name) ||
                       !std::filesystem::equivalent(converted.directory, kDefaultDirectory, no_such_folder);
    return new gracetree_domain{Domain::open(name, converted)};
  });
}

gracetree_domain* gracetree_open_existing(const char* name, const gracetree_options* options) {
  return or_zero([&] {
    Options converted = options == nullptr ? Options{} : from_c(*options);
    converted.create = false;
    return new gracetree_domain{Domain::open(text(name), converted)};
  });
}

void gracetree_close(gracetree_domain* domain) { delete domain; }

bool gracetree_remove(const char* name, const char* directory) {
  return or_zero(
      [&] { return Domain::remove(text(name), directory == nullptr ? kDefaultDirectory : directory); });
}

gracetree_slot* gracetree_root(gracetree_domain* domain, const char* name) {
  return or_zero([&] { return reinterpret_cast<gracetree_slot*>(&domain->domain.root(text(name))); });
}

void* gracetree_region(gracetree_domain* domain, const char* name, size_t bytes) {
  return or_zero([&] { return domain->domain.region(text(name), bytes).data(); });
}

bool gracetree_reserve(gracetree_domain* domain, size_t bytes) {
  return or_zero([&] {
    domain->domain.reserve(bytes);
    return true;
  });
}

gracetree_processor* gracetree_register(gracetree_domain* domain, const char* name) {
  return or_zero([&] { return new Handle(domain->domain, text(name)); });
}

void gracetree_unregister(gracetree_processor* processor) { delete static_cast<Handle*>(processor); }

void gracetree_busy(gracetree_processor* processor) { unwrap(processor).busy(); }
void(gracetree_idle)(gracetree_processor* processor) { unwrap(processor).idle(); }
void(gracetree_offline)(gracetree_processor* processor) { unwrap(processor).offline(); }
void gracetree_pass_safe_point(gracetree_processor* processor) { unwrap(processor).quiescent(); }

// Takes back what the inlined half did, which is at most to open a section that has read nothing.
void gracetree_finish_lock(gracetree_processor* processor, bool swapped) {
  if (swapped) {
    unwrap(processor).unlock();
  } else {
    --unwrap(processor).watch().guards;
  }
  unwrap(processor).lock();
}

void gracetree_finish_unlock(gracetree_processor* processor) { unwrap(processor).unlock(); }

void gracetree_require_own_thread(const gracetree_processor* processor) {
  static_cast<const Handle*>(processor)->processor.require_own_thread();
}

void gracetree_require_section(const gracetree_processor* processor) {
  static_cast<const Handle*>(processor)->processor.read<std::byte>(Slot{});
}

void gracetree_interrupt(gracetree_processor* processor, void (*body)(void*), void* argument) {
  const Interrupt interrupt(unwrap(processor));
  body(argument);
}

gracetree_status gracetree_allocate(gracetree_processor* processor, size_t bytes, void** draft) {
  *draft = nullptr;
  Draft* place = handle(processor).find(nullptr);
  if (place == nullptr) return GRACETREE_INVALID;
  *place = unwrap(processor).allocate(bytes);
  if (*place) *draft = place->data();
  return to_c(place->status());
}

void gracetree_discard(gracetree_processor* processor, void* draft) {
  if (Draft* found = handle(processor).find(draft)) *found = Draft{};
}

gracetree_status gracetree_replace(gracetree_processor* processor, gracetree_slot* slot, void* draft) {
  Status status = Status::conflict;
  while (status == Status::conflict)
    status = handle(processor).replace(unwrap(slot), unwrap(slot).load(), draft);
  return to_c(status);
}

gracetree_status gracetree_replace_if(gracetree_processor* processor, gracetree_slot* slot,
                                      const void* expected, void* draft) {
  const Ref current = unwrap(slot).load();
  if (unwrap(processor).domain().get<std::byte>(current) != expected) return GRACETREE_CONFLICT;
  return to_c(handle(processor).replace(unwrap(slot), current, draft));
}

size_t gracetree_collect(gracetree_processor* processor) { return unwrap(processor).collect(); }

gracetree_status gracetree_call(gracetree_domain* domain, void (*function)(void*), void* argument,
                                size_t bytes) {
  try {
    return to_c(domain->domain.defer([=] { function(argument); }, bytes));
  } catch (const std::exception&) {
    return GRACETREE_MEMORY_FULL;
  }
}

uint8_t gracetree_register_kind(gracetree_domain* domain, const char* name,
                                const gracetree_kind_handler* handler) {
  return static_cast<std::uint8_t>(or_zero([&] {
    if (handler == nullptr) return domain->domain.kind(text(name));
    return domain->domain.register_kind(
        text(name), {from_c(handler->run, handler->context), from_c(handler->already_ran, handler->context)});
  }));
}

gracetree_status gracetree_defer(gracetree_processor* processor, uint8_t kind, const void* payload,
                                 size_t bytes) {
  return to_c(unwrap(processor).defer({static_cast<const std::byte*>(payload), bytes}, {.kind = Kind{kind}}));
}

gracetree_status gracetree_synchronize(gracetree_processor* processor) {
  return to_c(unwrap(processor).synchronize());
}

gracetree_status gracetree_synchronize_expedited(gracetree_processor* processor) {
  return to_c(unwrap(processor).synchronize_expedited());
}

gracetree_status gracetree_barrier(gracetree_processor* processor) {
  return to_c(unwrap(processor).barrier());
}

uint64_t gracetree_start_grace_period(gracetree_domain* domain) {
  return domain->domain.start_grace_period().number();
}

bool gracetree_poll(gracetree_domain* domain, uint64_t ticket) { return domain->domain.poll(Ticket{ticket}); }
