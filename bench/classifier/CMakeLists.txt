find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(DPDK REQUIRED libdpdk)
find_library(DPDK_ACL rte_acl REQUIRED)
find_library(DPDK_EAL rte_eal REQUIRED)

add_executable(classifier-bench churn.cpp dpdk_acl.cpp lookups.cpp main.cpp replicas.cpp rule_set.cpp rule_sets.cpp
               writers.cpp)
gracetree_configure(classifier-bench)
target_include_directories(classifier-bench SYSTEM PRIVATE ${DPDK_INCLUDE_DIRS})
target_link_libraries(classifier-bench PRIVATE gracetree_classifier CLI11::CLI11 fmt::fmt ${DPDK_ACL} ${DPDK_EAL})
