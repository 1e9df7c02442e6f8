# `run` compiles these against the release that it measures. This target only keeps them building.
add_executable(gracetree-bench-day main.cpp delay.cpp judge.cpp reader.cpp writer.cpp)
gracetree_configure(gracetree-bench-day)
target_link_libraries(gracetree-bench-day PRIVATE gracetree_classifier gracetree_cluster)
