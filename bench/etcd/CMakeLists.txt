find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)

add_executable(gracetree-bench-etcd main.cpp)
gracetree_configure(gracetree-bench-etcd)
target_link_libraries(gracetree-bench-etcd PRIVATE gracetree_cluster CLI11::CLI11 spdlog::spdlog OpenSSL::SSL)
