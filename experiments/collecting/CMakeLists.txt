add_executable(experiment-collecting main.cpp)
gracetree_configure(experiment-collecting)
target_link_libraries(experiment-collecting PRIVATE gracetree)
