find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
set(libraries gracetree_cluster gracetree_protocol nlohmann_json::nlohmann_json spdlog::spdlog)

gracetree_add_test(agent_parts_test SOURCES event_loop_test.cpp evidence_test.cpp fence_policy_test.cpp requests_test.cpp
                   sightings_file_test.cpp verdicts_test.cpp session_test.cpp LIBRARIES ${libraries})
gracetree_add_test(agent_test SOURCES handlers_test.cpp identity_test.cpp membership_test.cpp receipts_test.cpp
                   overload_test.cpp status_test.cpp ../rig.cpp LIBRARIES ${libraries} PROCESSORS 2)
add_dependencies(agent_test gracetree_cli cluster_test_reader)
gracetree_add_test(cluster_api_test SOURCES agent_test.cpp LIBRARIES cluster_rig PROCESSORS 4)
