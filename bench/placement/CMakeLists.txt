find_package(fmt REQUIRED)

add_executable(skip-bench main.cpp)
gracetree_configure(skip-bench)
target_link_libraries(skip-bench PRIVATE gracetree_classifier fmt::fmt)
