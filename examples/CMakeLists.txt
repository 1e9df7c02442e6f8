# Each example checks its own result, and runs as a test.
function(gracetree_add_example source)
  cmake_path(GET source STEM name)
  add_executable(example_${name} ${source})
  gracetree_configure(example_${name})
  target_link_libraries(example_${name} PRIVATE gracetree ${ARGN})
  add_test(NAME Example.${name} COMMAND example_${name})
  set_tests_properties(Example.${name} PROPERTIES PROCESSORS 3 TIMEOUT 120)
endfunction()

gracetree_add_example(first.cpp)
gracetree_add_example(config_swap.cpp)
gracetree_add_example(shared_table.cpp)
gracetree_add_example(flow_table.cpp)
gracetree_add_example(polling_loop.c)

# A sanitized library needs its runtime, which rustc does not link.
find_program(RUSTC rustc)
if(RUSTC AND NOT CMAKE_CROSSCOMPILING AND NOT GRACETREE_SANITIZE)
  set(program ${CMAKE_CURRENT_BINARY_DIR}/linked_list)
  set(folder $<TARGET_FILE_DIR:gracetree_shared>)
  add_test(NAME Example.linked_list
           COMMAND sh -c "'${RUSTC}' --edition 2021 -D warnings linked_list.rs -L '${folder}' -o '${program}' &&
                          LD_LIBRARY_PATH='${folder}' '${program}'"
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(Example.linked_list PROPERTIES TIMEOUT 120)
endif()

# It needs a running system, which tests/classifier/table gives it.
add_executable(example_forward_packets forward_packets.cpp)
gracetree_configure(example_forward_packets)
target_link_libraries(example_forward_packets PRIVATE gracetree_classifier)

gracetree_add_example(shared_files.cpp gracetree_cluster)

# It needs ports, which the case `mitigating-by-the-manual` and bench/forwarding give it.
pkg_check_modules(DPDK_FOR_EXAMPLE IMPORTED_TARGET libdpdk)
if(DPDK_FOR_EXAMPLE_FOUND)
  add_executable(example_dpdk_filter dpdk_filter.cpp)
  gracetree_configure(example_dpdk_filter)
  target_link_libraries(example_dpdk_filter PRIVATE gracetree_classifier PkgConfig::DPDK_FOR_EXAMPLE)
endif()
