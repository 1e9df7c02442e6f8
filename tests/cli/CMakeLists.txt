find_package(nlohmann_json REQUIRED)

gracetree_add_test(commands_test SOURCES commands_test.cpp
                   LIBRARIES scenario_support gracetree_observe LABELS no-tsan)
add_dependencies(commands_test gracetree_cli)

gracetree_add_test(cluster_status_test SOURCES arguments_test.cpp cluster_status_test.cpp
                   LIBRARIES gracetree_cluster nlohmann_json::nlohmann_json PROCESSORS 4)
add_dependencies(cluster_status_test gracetree_cli)
