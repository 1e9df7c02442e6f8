find_package(CLI11 REQUIRED)

add_library(protocol_sim STATIC
  sim/chaos.cpp sim/drills.cpp sim/machine.cpp sim/measure.cpp sim/oracle.cpp sim/store.cpp
  sim/world.cpp sim/writer.cpp)
add_library(protocol_sim_main OBJECT sim/main.cpp)
foreach(target protocol_sim protocol_sim_main)
  gracetree_configure(${target})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
endforeach()
target_link_libraries(protocol_sim PUBLIC gracetree_protocol)
target_link_libraries(protocol_sim_main PUBLIC protocol_sim CLI11::CLI11)

add_executable(gracetree-sim)
target_link_libraries(gracetree-sim PRIVATE protocol_sim_main)

add_library(protocol_fuzz_targets STATIC fuzz_targets.cpp fuzzer.cpp)
gracetree_configure(protocol_fuzz_targets)
target_include_directories(protocol_fuzz_targets PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(protocol_fuzz_targets PUBLIC gracetree_protocol)

gracetree_add_test(protocol_test SOURCES campaign_test.cpp catch_up_test.cpp codec_test.cpp ledger_test.cpp
                                         scenario_test.cpp takeover_test.cpp
                   LIBRARIES protocol_sim protocol_fuzz_targets LABELS no-tsan)
gracetree_add_test(protocol_scale_test SOURCES scale_test.cpp LIBRARIES protocol_sim LABELS release-only)

include(planted_bugs.cmake)
