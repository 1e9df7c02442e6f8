// What the library asks of the dynamic loader.
#pragma once

namespace gracetree::host {

// Makes dlclose() leave in place the shared object that holds the address.
void keep_loaded(const void* address) noexcept;

// For state that a process must have once, however many copies of the library it has. Each copy has an ELF
// note, named "gracetree", whose descriptor is the 32-bit distance to its own. Unlike a symbol, a note is
// visible under RTLD_LOCAL and behind a version script. The loader lists objects in the order in which they
// came, so every copy finds the same one, if that is kept loaded. Null if there is none. Call it at load
// time, since the loader's lock could be held across a fork() later.
void* first_noted(unsigned type) noexcept;

}  // namespace gracetree::host
