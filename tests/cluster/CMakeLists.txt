find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
set(libraries gracetree_cluster nlohmann_json::nlohmann_json spdlog::spdlog OpenSSL::SSL)

gracetree_add_test(cluster_etcd_test SOURCES etcd_test.cpp LIBRARIES ${libraries} PROCESSORS 2)
gracetree_add_test(cluster_parts_test SOURCES config_test.cpp transport_test.cpp
                   LIBRARIES ${libraries})
gracetree_add_test(cluster_test SOURCES agent_test.cpp archive_test.cpp fault_test.cpp noise_test.cpp rig.cpp
                   LIBRARIES ${libraries} gracetree_protocol PROCESSORS 4)

add_executable(cluster_test_reader reader_main.cpp)
gracetree_configure(cluster_test_reader)
target_link_libraries(cluster_test_reader PRIVATE gracetree)
gracetree_add_test(cluster_commands_test SOURCES commands_test.cpp upgrade_test.cpp LIBRARIES ${libraries} PROCESSORS 4)
add_dependencies(cluster_commands_test gracetree_cli cluster_test_reader)
