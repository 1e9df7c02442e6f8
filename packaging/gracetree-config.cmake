# find_package(gracetree) gives the target gracetree::gracetree, the host library.
# With COMPONENTS cluster it also gives gracetree::cluster.

include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(PkgConfig)
pkg_check_modules(HWLOC REQUIRED IMPORTED_TARGET hwloc)
include(${CMAKE_CURRENT_LIST_DIR}/gracetree-targets.cmake)

if(cluster IN_LIST gracetree_FIND_COMPONENTS)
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
