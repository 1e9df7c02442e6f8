// What the library asks of the dynamic loader.
#pragma once

namespace gracetree::host {

// Makes dlclose() leave in place the shared object that holds the address.
void keep_loaded(const void* address) noexcept;

}  // namespace gracetree::host
