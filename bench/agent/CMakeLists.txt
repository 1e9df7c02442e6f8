find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

add_executable(gracetree-bench-agent machines.cpp main.cpp threads.cpp)
gracetree_configure(gracetree-bench-agent)
target_link_libraries(gracetree-bench-agent PRIVATE gracetree_classifier gracetree_cluster CLI11::CLI11 fmt::fmt)
add_dependencies(gracetree-bench-agent gracetree_cli)
