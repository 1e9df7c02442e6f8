pkg_check_modules(PEERS REQUIRED IMPORTED_TARGET GLOBAL liburcu-qsbr liburcu-memb ck)
pkg_check_modules(DPDK REQUIRED libdpdk)
find_library(DPDK_RCU rte_rcu REQUIRED)
find_library(DPDK_EAL rte_eal REQUIRED)

# The schemes of scheme.hpp. Of DPDK's flags only these are taken: the rest would change how the shared
# classifier loop is compiled for one peer.
add_library(gracetree_schemes INTERFACE)
target_include_directories(gracetree_schemes INTERFACE ${PROJECT_SOURCE_DIR}/bench)
target_include_directories(gracetree_schemes SYSTEM INTERFACE ${DPDK_INCLUDE_DIRS})
target_link_libraries(gracetree_schemes INTERFACE PkgConfig::PEERS ${DPDK_RCU} ${DPDK_EAL} gracetree_workload)

add_library(gracetree_peers OBJECT ck.cpp controls.cpp dpdk.cpp urcu_memb.cpp urcu_qsbr.cpp)
gracetree_configure(gracetree_peers)
target_link_libraries(gracetree_peers PUBLIC gracetree_schemes)

add_executable(gracetree-retirements retirements.cpp)
gracetree_configure(gracetree-retirements)
target_link_libraries(gracetree-retirements PRIVATE gracetree_schemes)
