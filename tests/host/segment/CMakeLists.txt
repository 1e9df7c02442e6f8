gracetree_add_test(host_segment_test SOURCES backup_test.cpp identity_test.cpp shortage_test.cpp
                   LIBRARIES scenario_support LABELS no-tsan)
gracetree_add_test(host_upgrade_test SOURCES upgrade_test.cpp LIBRARIES gracetree PROCESSORS 2)
target_compile_definitions(host_upgrade_test PRIVATE GRACETREE_SAMPLES="${PROJECT_SOURCE_DIR}/tests/host/samples")
gracetree_add_test(host_placement_test SOURCES placement_test.cpp LIBRARIES gracetree)

# Compiled here so that it does not rot. ./fuzz builds and runs it.
add_library(export_fuzz_target OBJECT fuzzer.cpp)
gracetree_configure(export_fuzz_target)
target_link_libraries(export_fuzz_target PRIVATE gracetree)

# For nodes/run, not for CTest.
add_executable(host_nodes_test nodes/nodes_test.cpp)
gracetree_configure(host_nodes_test)
target_include_directories(host_nodes_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(host_nodes_test PRIVATE gracetree GTest::gmock GTest::gtest_main)
