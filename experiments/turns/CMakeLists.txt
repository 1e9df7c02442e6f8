add_executable(experiment-turns main.cpp)
gracetree_configure(experiment-turns)
target_link_libraries(experiment-turns PRIVATE gracetree_workload)
