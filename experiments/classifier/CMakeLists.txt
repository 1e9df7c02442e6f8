# classifier-bench over other implementations of search_batch(). See journal/classifier-lookups.md.
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(DPDK REQUIRED libdpdk)
find_library(DPDK_ACL rte_acl REQUIRED)
find_library(DPDK_EAL rte_eal REQUIRED)
file(GLOB bench_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/classifier/*.cpp)
add_library(classifier_bench_objects OBJECT ${bench_sources})
gracetree_configure(classifier_bench_objects)
target_include_directories(classifier_bench_objects SYSTEM PRIVATE ${DPDK_INCLUDE_DIRS})
target_link_libraries(classifier_bench_objects PUBLIC gracetree_classifier CLI11::CLI11 fmt::fmt ${DPDK_ACL} ${DPDK_EAL})

set(designs interleaved)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  list(APPEND designs intrinsics)
endif()
foreach(design IN LISTS designs)
  # The linker takes this definition, and so leaves the library's out.
  add_executable(classifier-bench-${design} ${design}.cpp)
  gracetree_configure(classifier-bench-${design})
  target_link_libraries(classifier-bench-${design} PRIVATE classifier_bench_objects)
endforeach()

add_executable(classifier-floors floors.cpp)
gracetree_configure(classifier-floors)
target_link_libraries(classifier-floors PRIVATE gracetree_classifier)

add_executable(classifier-static-forest static_forest/forest.cpp static_forest/forest_builder.cpp static_forest/main.cpp)
gracetree_configure(classifier-static-forest)
target_link_libraries(classifier-static-forest PRIVATE gracetree_classifier)
# GCC would walk the trees with gathers made of single loads.
set_source_files_properties(static_forest/forest.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-vectorize)
