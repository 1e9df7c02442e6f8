# One default domain a process

## The problem

Two plugins that each linked the static library shared `rcu.hpp`'s count of open regions, since GCC makes an inline
variable unique in the process. They did not share its domain, so one plugin's object was freed inside the other's region.
After `dlclose`, the library's threads ran unmapped code.

## Options

| Option | Why not |
|---|---|
| Ship a shared library, and say to use it | The static one is the default, and would stay unsafe |
| Make the domain an inline variable too | Clang emits a weak symbol, which `RTLD_LOCAL` does not share, and a version script hides either kind |
| Look the symbol up with `dlsym` | Hidden in the same cases |
| Pass an address in an environment variable | `setenv` is not thread-safe, and the value outlives `exec` |
| **An ELF note that points to a table of five calls** | Chosen. The loader lists every object's notes, in load order, whatever its symbols' visibility |

Every copy uses the first note's table, so no election can race. The copy that owns the domain keeps the inlined path; the
others pay a call. The search runs at load time, because a `fork()` can leave the loader's lock held. It also marks the
owner as not to be unloaded, and so does any object that instantiates `retire`, whose deleters may still be pending.
`tests/api/plugins` tries nine pairs of ways to link.

## Regions cannot fail

`lock()` has no way to report an error, so the first one must not need what a process can run out of. An anonymous domain
is now shared anonymous memory with no descriptor, which also frees it from `ulimit -f`. Its threads start at the first
call that can get them.

The child of a `fork()` during first use hung on the guard of a function's static variable, held by a thread that it did
not have. The two such variables are now a `pthread_once`, which glibc restarts in a child, and a mutex that is held across
`fork()`. The second also covers hwloc's own lock.
