find_package(benchmark REQUIRED)
pkg_check_modules(COMPAT_PEERS REQUIRED IMPORTED_TARGET liburcu-qsbr liburcu-mb liburcu-memb liburcu-bp
                  liburcu-signal)

add_executable(gracetree-bench-compat main.cpp gracetree.cpp)
gracetree_configure(gracetree-bench-compat)
target_link_libraries(gracetree-bench-compat PRIVATE gracetree::shared benchmark::benchmark PkgConfig::COMPAT_PEERS)

# gracetree's memb is also its mb, signal and bp.
foreach(name liburcu-qsbr liburcu-memb liburcu-mb liburcu-signal liburcu-bp gracetree-qsbr gracetree-memb)
  string(REGEX REPLACE ".*-" "" flavour ${name})
  add_library(bench-${name} OBJECT flavour.cpp)
  gracetree_configure(bench-${name})
  target_compile_definitions(bench-${name} PRIVATE FLAVOUR_NAME="${name}" FLAVOUR_HEADER="urcu/urcu-${flavour}.h")
  if(name MATCHES gracetree)
    target_link_libraries(bench-${name} PRIVATE gracetree::urcu)
  endif()
  target_link_libraries(gracetree-bench-compat PRIVATE bench-${name})
endforeach()
