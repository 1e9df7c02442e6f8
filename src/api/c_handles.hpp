// What lies behind the C interface's handles, for the libraries that add calls to it.
#pragma once

#include <exception>

#include "gracetree/gracetree.h"
#include "gracetree/processor.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::c_api {

const Domain& domain_of(const gracetree_domain* domain) noexcept;
Processor& processor_of(gracetree_processor* processor) noexcept;
constexpr gracetree_status to_c(Status status) { return static_cast<gracetree_status>(status); }
inline std::string_view text(const char* name) { return name == nullptr ? "" : name; }
// Sets what gracetree_last_error() gives this thread.
void set_last_error(const char* text) noexcept;

// Keeps exceptions out of C: a call that throws gives NULL, false or 0, and its message is kept.
template <class Call>
auto or_zero(Call call) noexcept -> decltype(call()) {
  const host::CancellationHeld held;
  try {
    return call();
  } catch (const std::exception& error) {
    set_last_error(error.what());
    return {};
  }
}

}  // namespace gracetree::c_api
