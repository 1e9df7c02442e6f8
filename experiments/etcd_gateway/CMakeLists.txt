find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
add_executable(experiment_etcd_gateway main.cpp)
gracetree_configure(experiment_etcd_gateway)
target_link_libraries(experiment_etcd_gateway PRIVATE gracetree_cluster CURL::libcurl OpenSSL::Crypto
                                                      nlohmann_json::nlohmann_json spdlog::spdlog)
