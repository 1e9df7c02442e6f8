// The C interface. No exception leaves this file: set-up calls return NULL and keep the message.
#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "api/c_processor.hpp"
#include "host/segment/segment.hpp"

struct gracetree_domain {
  gracetree::Domain domain;
};

namespace {

using namespace gracetree;
using c_api::Handle;
using c_api::or_zero;
using c_api::text;
using c_api::to_c;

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

static_assert(to_c(Status::ok) == GRACETREE_OK && to_c(Status::conflict) == GRACETREE_CONFLICT &&
              to_c(Status::over_limit) == GRACETREE_OVER_LIMIT &&
              to_c(Status::heap_full) == GRACETREE_HEAP_FULL &&
              to_c(Status::memory_full) == GRACETREE_MEMORY_FULL &&
              to_c(Status::in_section) == GRACETREE_IN_SECTION &&
              to_c(Status::timed_out) == GRACETREE_TIMED_OUT && to_c(Status::invalid) == GRACETREE_INVALID);

static_assert(static_cast<int>(Sharing::never_yield) + 1 == GRACETREE_SHARING_NEVER_YIELD &&
              static_cast<int>(Sharing::yield_long_slice) + 1 == GRACETREE_SHARING_YIELD_LONG_SLICE);

Processor& unwrap(gracetree_processor* processor) { return c_api::handle(processor).processor; }

std::chrono::nanoseconds limit_of(std::uint64_t nanoseconds) {
  return std::chrono::nanoseconds(std::min<std::uint64_t>(nanoseconds, kForever.count()));
}

// The buffer has no destructor, since atexit handlers and keys' destructors run after those of thread_local
// objects.
constinit thread_local std::array<char, 1024> last_error{};

Options from_c(const gracetree_options& given) {
  Options options;
  if (given.heap_bytes != 0) options.heap_bytes = given.heap_bytes;
  if (given.retired_limit != 0) options.retired_limit = given.retired_limit;
  if (given.max_processors != 0) options.max_processors = given.max_processors;
  if (given.stall_after_ns != 0) options.stall_after = limit_of(given.stall_after_ns);
  if (given.hold_limit_ns != 0) options.hold_limit = limit_of(given.hold_limit_ns);
  if (given.core_dump_bytes != 0) options.core_dump_bytes = given.core_dump_bytes;
  options.group_access = given.group_access;
  options.allow_pins = given.allow_pins;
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

bool gracetree_export(const char* name, const char* file, const gracetree_options* options) {
  return or_zero([&] {
    Domain::export_to(text(name), text(file), options == nullptr ? Options{} : from_c(*options));
    return true;
  });
}

bool gracetree_import(const char* file, const char* name, const gracetree_options* options) {
  return or_zero([&] {
    Domain::import_from(text(file), text(name), options == nullptr ? Options{} : from_c(*options));
    return true;
  });
}

gracetree_slot* gracetree_root(gracetree_domain* domain, const char* name) {
  return or_zero([&] { return reinterpret_cast<gracetree_slot*>(&domain->domain.root(text(name))); });
}

void* gracetree_region(gracetree_domain* domain, const char* name, size_t bytes) {
  return or_zero([&] { return domain->domain.region(text(name), bytes).data(); });
}

void* gracetree_find_region(gracetree_domain* domain, const char* name, size_t* bytes) {
  const std::span<std::byte> found = or_zero([&] { return domain->domain.find_region(text(name)); });
  *bytes = found.size();
  return found.data();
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

gracetree_status gracetree_synchronize_for(gracetree_processor* processor, uint64_t limit_ns) {
  return to_c(unwrap(processor).synchronize(limit_of(limit_ns)));
}

gracetree_status gracetree_synchronize_expedited_for(gracetree_processor* processor, uint64_t limit_ns) {
  return to_c(unwrap(processor).synchronize_expedited(limit_of(limit_ns)));
}

gracetree_status gracetree_barrier_for(gracetree_processor* processor, uint64_t limit_ns) {
  return to_c(unwrap(processor).barrier(limit_of(limit_ns)));
}

gracetree_status gracetree_try_busy(gracetree_processor* processor, uint64_t limit_ns) {
  return to_c(unwrap(processor).try_busy(limit_of(limit_ns)));
}

gracetree_status gracetree_try_lock(gracetree_processor* processor, uint64_t limit_ns) {
  return to_c(unwrap(processor).try_lock(limit_of(limit_ns)));
}

gracetree_status gracetree_wait(gracetree_domain* domain, uint64_t ticket, uint64_t limit_ns) {
  return to_c(domain->domain.wait(Ticket{ticket}, limit_of(limit_ns)));
}

uint64_t gracetree_start_grace_period(gracetree_domain* domain) {
  return domain->domain.start_grace_period().number();
}

bool gracetree_poll(gracetree_domain* domain, uint64_t ticket) { return domain->domain.poll(Ticket{ticket}); }
