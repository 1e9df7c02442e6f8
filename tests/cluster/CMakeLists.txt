find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

add_library(cluster_rig STATIC rig.cpp)
gracetree_configure(cluster_rig)
target_include_directories(cluster_rig PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(cluster_rig PRIVATE GRACETREE_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                               GRACETREE_BINARY_DIR="${PROJECT_BINARY_DIR}")
target_link_libraries(cluster_rig PUBLIC gracetree_cluster gracetree_protocol nlohmann_json::nlohmann_json spdlog::spdlog
                                         OpenSSL::SSL GTest::gmock)

gracetree_add_test(cluster_test SOURCES fault_test.cpp LIBRARIES cluster_rig PROCESSORS 4)

add_executable(cluster_test_reader reader_main.cpp)
gracetree_configure(cluster_test_reader)
target_link_libraries(cluster_test_reader PRIVATE gracetree)
gracetree_add_test(cluster_commands_test SOURCES away_test.cpp commands_test.cpp upgrade_test.cpp
                   LIBRARIES cluster_rig gracetree_classifier PROCESSORS 4)
add_dependencies(cluster_commands_test gracetree_cli cluster_test_reader)
