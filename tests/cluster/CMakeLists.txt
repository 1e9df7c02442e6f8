find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
set(libraries gracetree_cluster nlohmann_json::nlohmann_json spdlog::spdlog OpenSSL::SSL)

gracetree_add_test(cluster_etcd_test SOURCES etcd_test.cpp LIBRARIES ${libraries} PROCESSORS 2)
