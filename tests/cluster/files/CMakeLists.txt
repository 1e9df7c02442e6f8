find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
set(libraries gracetree_cluster gracetree_protocol nlohmann_json::nlohmann_json spdlog::spdlog OpenSSL::SSL)

gracetree_add_test(cluster_store_test SOURCES store_test.cpp shelf_test.cpp policy_test.cpp recording_test.cpp
                   LIBRARIES ${libraries})
gracetree_add_test(cluster_files_test SOURCES cache_test.cpp load_test.cpp checkpoint_test.cpp failing_replica_test.cpp ../rig.cpp
                   LIBRARIES ${libraries} PROCESSORS 4)
