pkg_check_modules(DPDK_FOR_TRAFFIC REQUIRED IMPORTED_TARGET libdpdk)

add_executable(forwarding-traffic traffic.cpp)
gracetree_configure(forwarding-traffic)
target_link_libraries(forwarding-traffic PRIVATE gracetree_classifier PkgConfig::DPDK_FOR_TRAFFIC)
