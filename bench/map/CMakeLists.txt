pkg_check_modules(MAP_PEERS REQUIRED IMPORTED_TARGET liburcu-cds liburcu-qsbr libdpdk)
find_package(fmt REQUIRED)

add_executable(gracetree-bench-map main.cpp)
gracetree_configure(gracetree-bench-map)
target_link_libraries(gracetree-bench-map PRIVATE gracetree PkgConfig::MAP_PEERS fmt::fmt)
