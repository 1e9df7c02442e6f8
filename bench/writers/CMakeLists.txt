find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

add_executable(gracetree-bench-writers main.cpp)
gracetree_configure(gracetree-bench-writers)
target_link_libraries(gracetree-bench-writers PRIVATE gracetree_classifier gracetree_cluster CLI11::CLI11 fmt::fmt)

add_executable(gracetree-bench-neighbours neighbours.cpp)
gracetree_configure(gracetree-bench-neighbours)
target_link_libraries(gracetree-bench-neighbours PRIVATE gracetree_classifier gracetree_cluster CLI11::CLI11)
