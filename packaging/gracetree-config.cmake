# find_package(gracetree) gives the host library: gracetree::gracetree, and gracetree::shared.
# COMPONENTS cluster adds gracetree::cluster and gracetree::cluster_shared.
# COMPONENTS classifier adds those, gracetree::classifier and gracetree::classifier_shared.

foreach(gracetree_component IN LISTS gracetree_FIND_COMPONENTS)
  if(gracetree_FIND_REQUIRED_${gracetree_component} AND NOT gracetree_component MATCHES "^(cluster|classifier)$")
    set(gracetree_FOUND FALSE)
    set(gracetree_NOT_FOUND_MESSAGE "There is no component ${gracetree_component}; use cluster or classifier.")
    return()
  endif()
endforeach()

include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(PkgConfig)
pkg_check_modules(HWLOC REQUIRED IMPORTED_TARGET hwloc)
include(${CMAKE_CURRENT_LIST_DIR}/gracetree-targets.cmake)

if(cluster IN_LIST gracetree_FIND_COMPONENTS OR classifier IN_LIST gracetree_FIND_COMPONENTS)
  if(NOT EXISTS ${CMAKE_CURRENT_LIST_DIR}/gracetree-cluster-targets.cmake)
    set(gracetree_FOUND FALSE)
    set(gracetree_NOT_FOUND_MESSAGE "Only the host library is installed here; use `make install`.")
    return()
  endif()
  foreach(gracetree_dependency Boost OpenSSL SQLite3 nlohmann_json spdlog tomlplusplus)
    find_dependency(${gracetree_dependency})
  endforeach()
  pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET libnghttp2)
  pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
  include(${CMAKE_CURRENT_LIST_DIR}/gracetree-cluster-targets.cmake)
endif()

if(classifier IN_LIST gracetree_FIND_COMPONENTS)
  find_dependency(fmt)
  pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET libpcap)
  include(${CMAKE_CURRENT_LIST_DIR}/gracetree-classifier-targets.cmake)
endif()
