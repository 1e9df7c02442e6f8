find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

add_executable(gracetree-bench-away main.cpp)
gracetree_configure(gracetree-bench-away)
target_link_libraries(gracetree-bench-away PRIVATE gracetree_classifier gracetree_cluster CLI11::CLI11 fmt::fmt)
