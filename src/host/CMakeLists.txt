include(${PROJECT_SOURCE_DIR}/cmake/Shared.cmake)
pkg_check_modules(HWLOC REQUIRED IMPORTED_TARGET GLOBAL hwloc)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)

function(add_host_library name)
  add_library(${name} STATIC ${ARGN} ${sources})
  gracetree_configure(${name})
  target_compile_features(${name} PUBLIC cxx_std_20)
  # A vector load of two separate stores waits for them, and for every cache miss before them.
  target_compile_options(${name} PRIVATE -fno-semantic-interposition -fno-tree-slp-vectorize)
  target_include_directories(${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(${name} PUBLIC Threads::Threads PRIVATE PkgConfig::HWLOC)
endfunction()

add_host_library(gracetree)
add_library(gracetree::gracetree ALIAS gracetree)

# The same code with the hooks of steps.hpp, for crash tests and counting benchmarks.
if(GRACETREE_BUILD_TESTS OR GRACETREE_BUILD_BENCH)
  add_host_library(gracetree_instrumented EXCLUDE_FROM_ALL)
  target_compile_definitions(gracetree_instrumented PUBLIC GRACETREE_INSTRUMENTED)
endif()
