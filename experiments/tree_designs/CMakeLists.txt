find_package(CLI11 REQUIRED)
add_executable(experiment-tree-designs main.cpp)
gracetree_configure(experiment-tree-designs)
target_link_libraries(experiment-tree-designs PRIVATE gracetree CLI11::CLI11)
