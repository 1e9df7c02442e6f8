find_package(fmt REQUIRED)

add_executable(counters-bench main.cpp)
gracetree_configure(counters-bench)
target_link_libraries(counters-bench PRIVATE gracetree_classifier fmt::fmt)
